package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;

/** What a {@link Proposer} has asked the members. */
sealed interface Phase {
    QuorumCall<?> call();

    /** A read, which with a ballot is also the first phase. Members past the last epoch promise nothing. */
    record Preparing(QuorumCall<Prepare> call, Ballot ballot, long lastEpoch, boolean recordOnly) implements Phase {}

    /** The second phase, for the slot after a state. The value is original if this proposer made it for this ballot. */
    record Accepting(QuorumCall<Accept> call, CellState before, Vote vote, boolean original) implements Phase {}
}
