/**
 * What members need only to serve callers of 0.8.0, which propose for themselves. It grants nothing from protocol level 7
 * on, and only {@code Node} names it.
 *
 * <p>The next release deletes it, together with {@code Acceptor.OldBallots}, the casting of takeovers, {@code Proof},
 * {@code Attestation}, and the fields of {@code Prepare} and {@code AcceptorState} that only these use. Stored votes for a
 * takeover stay readable.
 */
@NullMarked
package dev.tidepool.legacy;

import org.jspecify.annotations.NullMarked;
