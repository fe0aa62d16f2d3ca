/**
 * The asking side of consensus, run by whoever needs an answer: a storage server's client, or a node. It sends to all
 * members and goes on with the fastest quorum, and carries state to those that are behind, so members never need to
 * reach each other.
 *
 * <p>{@link dev.tidepool.driver.Driver} keeps a {@code Proposer} for each cell with work, which joins these parts:
 *
 * <ul>
 *   <li>What is true: {@link dev.tidepool.driver.Round} has the rules of Paxos, and counts {@code Replies} with a {@code Tally}.
 *   <li>What callers get: the {@code Backlog} holds their operations, and {@code Outcomes} decides what each is told.
 *   <li>Getting replies: each phase is one {@code QuorumCall}, which its {@code ResendPace} times.
 *   <li>When a round starts, and how: {@code RoundAdmission}, {@code DuelBackoff} and {@code Setbacks}.
 * </ul>
 */
@NullMarked
package dev.tidepool.driver;

import org.jspecify.annotations.NullMarked;
