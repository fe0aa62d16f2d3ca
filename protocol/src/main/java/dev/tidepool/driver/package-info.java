/**
 * Requests for cells, and the proposing side of consensus. This module has what a caller needs too: a {@code Request},
 * its {@code Route} and its {@code Outcome}. The proposer is in the module {@code replica}, for leaders, repair and
 * operators' tools. It goes on with the fastest quorum, and carries state to the members that are behind.
 *
 * <p>{@code Driver} keeps a {@code Proposer} for each cell with work, which joins these parts:
 *
 * <ul>
 *   <li>What is true: {@code Round} has the rules of Paxos, and counts {@code Replies} with a {@code Tally}.
 *   <li>What callers get: the {@code Backlog} holds their operations, and {@code Outcomes} decides what each is told.
 *   <li>Getting replies: each phase is one {@code QuorumCall}, which its {@code ResendPace} times.
 *   <li>When a round starts, and how: {@code Leading}, {@code DuelBackoff} and {@code Setbacks}.
 * </ul>
 */
@NullMarked
package dev.tidepool.driver;

import org.jspecify.annotations.NullMarked;
