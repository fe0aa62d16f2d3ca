/**
 * The rules and messages that members and drivers share. A cell has no leader and no log: each slot is one instance of
 * single-decree Paxos, whose voters are the seats of the slot before.
 */
@NullMarked
package dev.tidepool.consensus;

import org.jspecify.annotations.NullMarked;
