/**
 * Tells watchers of a volume's new epochs. Members send them their votes, and a watcher counts those as a learner of
 * Paxos does. It is all soft state, and whatever is unclear is settled by a read. See journal/watch.md.
 */
@NullMarked
package dev.tidepool.watch;

import org.jspecify.annotations.NullMarked;
