/**
 * Writes whose key comes from outside. A cell's state tells whether a key was applied only while the key is later than
 * its horizon. Members remember more, in memory alone. What one of them remembers is a fact, so its word suffices, and
 * losing it costs an answer and never safety. Marks on their disks cover the keys that may pass a
 * horizon. A refusal that no cell decided is given only once it binds every try.
 * See journal/clocks.md and journal/keyed-refusals.md.
 */
@NullMarked
package dev.tidepool.retry;

import org.jspecify.annotations.NullMarked;
