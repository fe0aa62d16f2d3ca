package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Quorum;
import dev.tidepool.consensus.SwapLives;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the replies of one phase say about the slot after a decided state. Only that state's seats count, once each. */
public final class Tally {
    private final long slot;
    private final List<AcceptorState> voters;

    public Tally(CellState state, IntFunction<@Nullable AcceptorState> replyOf) {
        this(state.slot(), state.generation(), seated(state, replyOf));
    }

    /** For a caller that has no state, and knows that each reply is from another seat of that generation. */
    public Tally(long slot, long generation, List<AcceptorState> seated) {
        Invariant.check(seated.size() <= Seat.PER_CELL, "more replies are counted than a cell has seats");
        this.slot = slot;
        voters = Boots.countable(seated, slot, generation);
    }

    private static List<AcceptorState> seated(CellState state, IntFunction<@Nullable AcceptorState> replyOf) {
        var seated = new ArrayList<AcceptorState>(Seat.PER_CELL);
        for (Seat seat : state.membership().seats()) {
            AcceptorState reply = replyOf.apply(seat.node());
            if (reply != null) {
                Invariant.check(reply.slot() <= state.slot(), "a reply is counted against a state that it is ahead of");
                if (seat.equals(reply.seat())) {
                    seated.add(reply);
                }
            }
        }
        return seated;
    }

    /** As {@link SwapLives#naming}. Only promises count, since only they are sent after a sync. */
    Batch withLives(Batch value, CellState state, Ballot promised) {
        if (value.swapAfter(state.generation()) == null) {
            return value;
        }
        List<Boots> known = voters.stream()
                .filter(reply -> reply.promised().equals(promised))
                .map(AcceptorState::boots)
                .toList();
        return SwapLives.naming(value, state, known);
    }

    /** Whether the value is a swap that some member will refuse, as it omits a life. */
    boolean overrules(Batch value, CellState state) {
        Action.Reseat swap = state.isAnchored() ? value.swapAfter(state.generation()) : null;
        return swap != null
                && voters.stream()
                        .anyMatch(reply ->
                                SwapLives.omits(swap, state.membership().seats(), reply.boots()));
    }

    /** From now on, counts as silent the members that know of a vote for one of these values. */
    void leaveOutVotersFor(List<Batch> values) {
        voters.removeIf(reply -> {
            Vote vote = knownTo(reply);
            return vote != null && values.stream().anyMatch(vote.value()::isSameAs);
        });
    }

    /** A quorum had not got past the next slot, so no later one was decided by these seats. */
    public boolean answered() {
        return quorum(reply -> true);
    }

    /** A quorum had not voted in the next slot, so it was not decided. A member that is behind has not. */
    public boolean quiet() {
        return quorum(reply -> knownTo(reply) == null);
    }

    public boolean promised(Ballot ballot) {
        return quorum(reply -> reply.slot() == slot && reply.promised().equals(ballot));
    }

    public boolean votedIn(Ballot ballot) {
        return quorum(reply -> {
            Vote vote = voteOf(reply);
            return vote != null && vote.ballot().equals(ballot);
        });
    }

    /** The vote that a quorum cast, which is the slot's decision. */
    public @Nullable Vote chosen() {
        for (AcceptorState reply : voters) {
            Vote vote = voteOf(reply);
            if (vote != null && votedIn(vote.ballot())) {
                return vote;
            }
        }
        return null;
    }

    /** The highest vote among the members that pass the test. */
    public @Nullable Vote highestVote(Predicate<AcceptorState> among) {
        Vote highest = null;
        for (AcceptorState reply : voters) {
            Vote vote = knownTo(reply);
            if (vote != null
                    && among.test(reply)
                    && (highest == null || vote.ballot().outranks(highest.ballot()))) {
                highest = vote;
            }
        }
        return highest;
    }

    public @Nullable Vote highestVoteAmongPromises(Ballot ballot) {
        return highestVote(reply -> reply.promised().equals(ballot));
    }

    public Ballot highestPromise() {
        Ballot highest = Ballot.NONE;
        for (AcceptorState reply : voters) {
            if (reply.slot() == slot && reply.promised().outranks(highest)) {
                highest = reply.promised();
            }
        }
        return highest;
    }

    private @Nullable Vote voteOf(AcceptorState reply) {
        return reply.slot() == slot ? reply.vote() : null;
    }

    private @Nullable Vote knownTo(AcceptorState reply) {
        return reply.slot() == slot ? reply.highestKnown() : null;
    }

    private boolean quorum(Predicate<AcceptorState> yes) {
        int answers = 0;
        int suspects = 0;
        int unwitnessed = 0;
        for (AcceptorState reply : voters) {
            if (yes.test(reply)) {
                answers++;
                suspects += reply.suspect() && !reply.unwitnessed() ? 1 : 0;
                unwitnessed += reply.unwitnessed() ? 1 : 0;
            }
        }
        return Quorum.reached(answers, suspects, unwitnessed);
    }
}
