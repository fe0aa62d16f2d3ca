/**
 * The lean rounds between a cell's members: a write in the anchor's ballot, and a read. Each is one message to three
 * members and back, and the messages of all cells share datagrams. Whatever is unusual is left to the proposer with two
 * phases, which is safe beside these rounds.
 *
 * <p>Its invariants:
 *
 * <ul>
 *   <li>The anchor's ballot gets a value only in a slot that holds no pledge, and only under a proven life.
 *   <li>The anchor logs its own vote before it asks for another, so one life never gives a slot two values.
 *   <li>Every vote goes through the acceptor, is shown only once it is synced, and is counted by the tally.
 *   <li>An answer counts only for the round that asked for it, and only for a second.
 * </ul>
 */
@NullMarked
package dev.tidepool.anchor;

import org.jspecify.annotations.NullMarked;
