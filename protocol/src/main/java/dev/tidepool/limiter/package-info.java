/**
 * Admission on the asking side. {@link dev.tidepool.limiter.ClientLimiter} holds a party's ordinary rounds back while
 * their nodes report queues, so that a flood waits, and is refused, where that costs no packet.
 */
@NullMarked
package dev.tidepool.limiter;

import org.jspecify.annotations.NullMarked;
