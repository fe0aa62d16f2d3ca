/**
 * Typed requests and replies over the {@link dev.tidepool.env.Network}. Requests may run twice, so every handler is
 * idempotent. A reply echoes the random id of its exchange, so that a replayed one is never taken for fresh.
 *
 * <p>Every queue is bounded, and every reply reports how long its queue is. See docs/overload.md.
 */
@NullMarked
package dev.tidepool.rpc;

import org.jspecify.annotations.NullMarked;
