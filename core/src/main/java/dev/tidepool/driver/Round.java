package dev.tidepool.driver;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Invariant;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One round of Paxos, for clients and repair alike. It makes the two requests and says what their replies prove. Its
 * caller sends, resends, waits and starts again. See docs/protocol.md.
 *
 * <p>Its invariants:
 *
 * <ul>
 *   <li>The phases only go forward, so the ballot carries one value in one slot.
 *   <li>The ballot gets a value only if the latest count found a quorum of promises. That value is the highest vote among
 *       them, if they have any. A swap of an anchored cell also names all lives that the promises do.
 *   <li>Without such a quorum the round can only repeat a vote that a member has shown, in that vote's own ballot.
 *   <li>A slot is called decided only if a quorum of its seats voted in one ballot.
 * </ul>
 */
public final class Round {
    /** What the members are being asked. */
    public enum Phase {
        /** For their states and promises. This phase can follow the cell through several slots. */
        PREPARING,
        /** For their votes in one slot. */
        ACCEPTING,
        /** Nothing more, since a quorum has voted. */
        DONE
    }

    /** What the replies prove about the slot after a decided state. */
    public enum Finding {
        /** Fewer than a majority have replied. */
        TOO_FEW,
        /** A quorum has cast the {@link #decision}. */
        DECIDED,
        /** The slot in which votes were asked for is decided already, by whatever value. */
        OVERTAKEN,
        /** A quorum has promised, and none of it has voted. The caller may {@link #propose} any value. */
        FREE,
        /** A quorum has promised, and shows a value that may be decided. The caller may only {@link #adopt} that. */
        BOUND,
        /** The same, and members veto that value. Adopting it overrides the veto. */
        BOUND_TO_VETOED,
        /** The round only reads, and the slot may be decided. The caller may {@link #repeat} the open vote. */
        UNFINISHED,
        /** There is no quorum so far, and a member has promised a higher ballot. */
        OUTBID,
        /** None of the above. */
        OPEN
    }

    /** The replies to the running phase: at most one from each member, and none that is too old. */
    public interface Heard {
        /** Whether enough nodes answered that waiting for the others, who may be dead, is no plan. */
        boolean areMajority();

        @Nullable
        AcceptorState of(int node);
    }

    /** No quorum has answered. */
    static final long NOT_FRESH = -1;

    private final long cell;
    private final Ballot ballot;
    private final long lastEpoch;
    private Phase phase = Phase.PREPARING;

    /** What the second phase asks for. */
    private @Nullable Accept proposal;

    private boolean ownValue;

    // What the latest count found. They are fields, since a count follows nearly every reply of a promote.
    private Finding finding = Finding.TOO_FEW;
    private long openSlot;
    private long freshFromSlot = NOT_FRESH;
    private Ballot highestPromise = Ballot.NONE;
    private @Nullable Vote openVote;
    private boolean openVoteIsOverruled;
    private @Nullable Vote decision;
    private @Nullable Vote bindingVote;
    private UnaryOperator<Batch> withLives = UnaryOperator.identity();

    /**
     * @param ballot drawn for this round alone, or {@link Ballot#NONE} to read
     * @param lastEpoch past this epoch the round only reads
     */
    public Round(long cell, Ballot ballot, long lastEpoch) {
        this.cell = cell;
        this.ballot = ballot;
        this.lastEpoch = lastEpoch;
    }

    /** The request of the first phase. */
    public Prepare prepare(long knownSlot, @Nullable CellState carried) {
        return new Prepare(cell, knownSlot, ballot, lastEpoch, null, carried);
    }

    /** The request of the second phase. */
    public Accept accept(@Nullable CellState carried) {
        Accept plain = Objects.requireNonNull(proposal);
        return carried == null
                ? plain
                : new Accept(cell, plain.slot(), plain.vote(), carried, plain.proof(), plain.askers());
    }

    /**
     * Counts from nothing each time, since replies expire and the state moves on.
     *
     * @param state the newest decided state that the caller knows. No reply is ahead of it
     * @param replies to the request of the running phase
     * @param vetoed the values that members will not vote for in this slot
     */
    public Finding count(CellState state, Heard replies, List<Batch> vetoed) {
        Invariant.check(phase != Phase.DONE, "a round is counted after its end");
        Invariant.check(state.cell() == cell, "a round is counted against another cell");
        openSlot = state.slot() + 1;
        freshFromSlot = NOT_FRESH;
        highestPromise = Ballot.NONE;
        openVote = null;
        if (!replies.areMajority() && !isOvertakenAt(state.slot())) {
            finding = Finding.TOO_FEW;
            return finding;
        }
        var tally = new Tally(state, replies::of);
        highestPromise = tally.highestPromise();
        finding = phase == Phase.PREPARING ? countPromises(state, tally, vetoed) : countVotes(state, tally);
        return finding;
    }

    private Finding countPromises(CellState state, Tally tally, List<Batch> vetoed) {
        openVote = tally.highestVote(reply -> true);
        if (tally.answered()) {
            freshFromSlot = tally.quiet() ? state.slot() : state.slot() + 1;
        }
        decision = tally.chosen();
        if (decision != null) {
            Invariant.check(
                    freshFromSlot != state.slot(), "one quorum has decided a slot, and another has no vote in it");
            return Finding.DECIDED;
        }
        if (!bidsIn(state)) {
            openVoteIsOverruled = openVote != null && tally.overrules(openVote.value(), state);
            return freshFromSlot != NOT_FRESH && openVote != null ? Finding.UNFINISHED : Finding.OPEN;
        }
        if (!tally.promised(ballot)) {
            return withoutQuorum();
        }
        if (state.isAnchored()) {
            withLives = value -> tally.withLives(value, state, ballot);
        }
        return findValue(tally, vetoed);
    }

    private Finding findValue(Tally tally, List<Batch> vetoed) {
        bindingVote = tally.highestVoteAmongPromises(ballot);
        if (bindingVote != null && vetoed.stream().anyMatch(bindingVote.value()::isSameAs)) {
            // Any quorum of promises will do. If each has a voter for such a value, it may have been decided.
            tally.leaveOutVotersFor(vetoed);
            if (!tally.promised(ballot)) {
                return Finding.BOUND_TO_VETOED;
            }
            bindingVote = tally.highestVoteAmongPromises(ballot);
        }
        return bindingVote == null ? Finding.FREE : Finding.BOUND;
    }

    private Finding countVotes(CellState state, Tally tally) {
        if (isOvertakenAt(state.slot())) {
            return Finding.OVERTAKEN;
        }
        if (!tally.votedIn(ballot())) {
            return withoutQuorum();
        }
        Invariant.check(accept(null).slot() == openSlot, "votes are counted in another slot than they were asked for");
        decision = accept(null).vote(); // These replies leave the value out.
        phase = Phase.DONE;
        return Finding.DECIDED;
    }

    private Finding withoutQuorum() {
        return highestPromise.outranks(ballot()) ? Finding.OUTBID : Finding.OPEN;
    }

    /** Begins the second phase with the caller's own value. */
    public void propose(Batch value) {
        propose(value, List.of());
    }

    /** The same for a leader, which names who asked for each command. A value that is adopted names nobody. */
    void propose(Batch value, List<Asker> askers) {
        Invariant.check(finding == Finding.FREE, "a new value is proposed for a slot that may be decided");
        Invariant.check(ballot.isDrawn(), "a first phase was run in a ballot that others use too");
        askFor(new Vote(ballot, withLives.apply(value)));
        proposal = accept(null).withAskers(askers);
        ownValue = true;
    }

    /** Begins the second phase with the value that the promises showed. */
    public void adopt() {
        Batch value = withLives.apply(boundValue());
        Invariant.check(value.isSameAs(boundValue()), "a value that may be decided is changed");
        Invariant.check(
                !Objects.requireNonNull(bindingVote).ballot().outranks(ballot), "a promise came with a vote above it");
        askFor(new Vote(ballot, finding == Finding.BOUND_TO_VETOED ? value.overridingVeto() : value));
    }

    /** Begins the second phase with the open vote. That request was sent before, so it is safe and disturbs nobody. */
    void repeat() {
        Invariant.check(openVote != null, "there is no vote to repeat");
        askFor(Objects.requireNonNull(openVote));
    }

    /** Whether only a new ballot can finish the slot that a read has found unfinished. */
    boolean isRepeatInVain() {
        return openVoteIsOverruled;
    }

    private void askFor(Vote vote) {
        Invariant.check(phase == Phase.PREPARING, "a round is given a second value");
        proposal = new Accept(cell, openSlot, vote, null);
        phase = Phase.ACCEPTING;
    }

    public Phase phase() {
        return phase;
    }

    /** That of the running phase. The second may repeat another's. */
    public Ballot ballot() {
        return proposal == null ? ballot : proposal.vote().ballot();
    }

    /** That of the second phase. */
    public Batch value() {
        return accept(null).vote().value();
    }

    /** Whether the caller made the value of the second phase. */
    boolean hasOwnValue() {
        return ownValue;
    }

    /** Whether the first phase is running, and asks for promises in the slot after this state. */
    boolean bidsIn(CellState state) {
        return phase == Phase.PREPARING && !ballot.isNone() && state.record().epoch() <= lastEpoch;
    }

    boolean isOvertakenAt(long decidedSlot) {
        return proposal != null && proposal.slot() <= decidedSlot;
    }

    public Vote decision() {
        Invariant.check(finding == Finding.DECIDED, "no decision was found");
        return Objects.requireNonNull(decision);
    }

    public Batch boundValue() {
        Invariant.check(finding == Finding.BOUND || finding == Finding.BOUND_TO_VETOED, "no quorum shows a value");
        return Objects.requireNonNull(bindingVote).value();
    }

    /** The highest vote that the first phase shows. */
    public @Nullable Vote openVote() {
        return openVote;
    }

    public Ballot highestPromise() {
        return highestPromise;
    }

    /** The counted seats had decided no slot after this one when the round began, so its state answers a read. */
    long freshFromSlot() {
        return freshFromSlot;
    }
}
