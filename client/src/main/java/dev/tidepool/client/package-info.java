/**
 * The Java client. Start at {@link dev.tidepool.client.TidepoolClient}.
 *
 * <p>Every operation ends in exactly one reply, even if the client is closed meanwhile. All but {@code createAll} end by
 * their timeout.
 * No code of the user's runs on the event loop, unless the user asks for that.
 */
@NullMarked
package dev.tidepool.client;

import org.jspecify.annotations.NullMarked;
