package dev.tidepool.driver;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Quorum;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the replies of one poll say about the slot after a decided state. Only that state's seats count, once each. */
final class Tally {
    private final long slot;
    private final List<AcceptorState> voters = new ArrayList<>(Seat.PER_CELL);
    private int heard;

    Tally(CellState state, Map<Integer, AcceptorState> replies) {
        this.slot = state.slot();
        for (Seat seat : state.membership().seats()) {
            AcceptorState status = replies.get(seat.node());
            if (status != null) {
                Invariant.check(status.slot() <= slot, "a reply is counted against a state that it is ahead of");
                heard++;
                if (seat.equals(status.seat())) {
                    voters.add(status);
                }
            }
        }
    }

    /** Whether enough nodes answered that waiting for the others, who may be dead, is no plan. */
    boolean heardMajority() {
        return heard >= Seat.MAJORITY;
    }

    /** A quorum had not got past the next slot, so no later one was decided by these seats. */
    boolean answered() {
        return quorum(status -> true);
    }

    /** A quorum had not voted in the next slot, so it was not decided. A member that is behind has not. */
    boolean quiet() {
        return quorum(status -> knownTo(status) == null);
    }

    boolean promised(Ballot ballot) {
        return quorum(status -> status.slot() == slot && status.promised().equals(ballot));
    }

    boolean votedIn(Ballot ballot) {
        return quorum(status -> {
            Vote vote = voteOf(status);
            return vote != null && vote.ballot().equals(ballot);
        });
    }

    /** The vote that a quorum cast, which is the slot's decision. */
    @Nullable
    Vote chosen() {
        for (AcceptorState status : voters) {
            Vote vote = voteOf(status);
            if (vote != null && votedIn(vote.ballot())) {
                return vote;
            }
        }
        return null;
    }

    /** The highest vote among the members that pass the test. */
    @Nullable
    Vote highestVote(Predicate<AcceptorState> among) {
        Vote highest = null;
        for (AcceptorState status : voters) {
            Vote vote = knownTo(status);
            if (vote != null
                    && among.test(status)
                    && (highest == null || vote.ballot().outranks(highest.ballot()))) {
                highest = vote;
            }
        }
        return highest;
    }

    Ballot highestPromise() {
        Ballot highest = Ballot.NONE;
        for (AcceptorState status : voters) {
            if (status.slot() == slot && status.promised().outranks(highest)) {
                highest = status.promised();
            }
        }
        return highest;
    }

    private @Nullable Vote voteOf(AcceptorState status) {
        return status.slot() == slot ? status.vote() : null;
    }

    private @Nullable Vote knownTo(AcceptorState status) {
        return status.slot() == slot ? status.highestKnown() : null;
    }

    private boolean quorum(Predicate<AcceptorState> yes) {
        int answers = 0;
        int suspects = 0;
        int unwitnessed = 0;
        for (AcceptorState status : voters) {
            if (yes.test(status)) {
                answers++;
                suspects += status.suspect() && !status.unwitnessed() ? 1 : 0;
                unwitnessed += status.unwitnessed() ? 1 : 0;
            }
        }
        return Quorum.reached(answers, suspects, unwitnessed);
    }
}
