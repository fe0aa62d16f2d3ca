/**
 * The asking side of consensus, run by whoever needs an answer: a storage server's client, or a node. It sends to all
 * members and goes on with the fastest quorum, and carries state to those that are behind, so members never need to
 * reach each other.
 *
 * <p>{@link dev.tidepool.driver.Driver} keeps a {@code Proposer} for each cell with work. A session runs one {@code QuorumCall}
 * at a time, a survey (read or first phase) or a vote, and its {@code Backlog} decides what each operation is told.
 * The {@code ClientLimiter} holds client rounds back while their nodes report queues.
 */
@NullMarked
package dev.tidepool.driver;

import org.jspecify.annotations.NullMarked;
