/**
 * The asking side of consensus, run by whoever needs an answer: a storage server's client, or a node. It sends to all
 * members and goes on with the fastest quorum, and carries state to those that are behind, so members never need to
 * reach each other.
 *
 * <p>{@link dev.tidepool.driver.Driver} keeps a {@code Proposer} for each cell with work. Each phase of a round is one
 * {@code QuorumCall}, whose replies a {@code Tally} counts, and the {@code Backlog} decides what each operation is told.
 * An ordinary client's round first passes its {@code RoundAdmission}.
 */
@NullMarked
package dev.tidepool.driver;

import org.jspecify.annotations.NullMarked;
