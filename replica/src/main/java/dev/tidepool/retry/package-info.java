/**
 * Writes whose key comes from outside. Each takes effect at most once, and no key is both granted and refused. So a
 * refusal is given only if a receipt or a name's fence binds the other tries, or if no try can ever be granted.
 *
 * <p>A cell's state tells what became of a key only while the key is later than its horizon, or its receipts reach back
 * to the key's epoch. Members remember more, in memory alone. What one of them remembers is a fact, so its word suffices,
 * and losing it costs an answer and never safety. See journal/request-keys.md.
 */
@NullMarked
package dev.tidepool.retry;

import org.jspecify.annotations.NullMarked;
