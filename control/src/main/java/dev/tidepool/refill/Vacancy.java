package dev.tidepool.refill;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Quorum;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Tally;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One lost seat in one generation of its cell, and how far the wiped node has got with taking it back. */
final class Vacancy {
    final long cell;
    final long generation;
    private final int self;
    private final int incarnation;
    private final List<Integer> partners = new ArrayList<>(Seat.PER_CELL);

    /** As each of the partners has last listed it. */
    private final List<Standing> standings = new ArrayList<>(Seat.PER_CELL);

    private final List<Integer> asked = new ArrayList<>(Seat.PER_CELL);
    private final List<Integer> awaited = new ArrayList<>(Seat.PER_CELL);
    private final Map<Integer, AcceptorState> answers = new HashMap<>();
    private int earlierFills;
    private long newestSlot = -1;

    /** Of the partners that have answered, and have the row. */
    private long oldestSlot = Long.MAX_VALUE;

    private long handedOver = -1;

    /** The one partner that is asked for the state. */
    private int supplier;

    private Fill fill = Fill.NONE;
    private @Nullable CellState state;
    private boolean closed;
    private boolean trial;
    private boolean stalled;

    Vacancy(long cell, long generation, int self, int incarnation) {
        this.self = self;
        this.incarnation = incarnation;
        this.cell = cell;
        this.generation = generation;
    }

    /**
     * Returns the partners that are now to get the claim. None does until they are a quorum, since a claim ends the
     * seat's earlier disk. In a cell without a quorum that disk may yet come back, and save it.
     */
    List<Integer> listedBy(Integer partner, Survey.Listed listed) {
        if (closed || listed.generation() != generation) {
            return List.of();
        }
        if (partners.contains(partner)) {
            standings.set(partners.indexOf(partner), listed.standing());
        } else {
            partners.add(partner);
            standings.add(listed.standing());
        }
        if (hasBegun()) {
            return stalled && !awaited.contains(partner) ? ask(List.of(partner)) : List.of();
        }
        earlierFills = Math.max(earlierFills, listed.fills());
        // Among equals the cell's id picks one, which spreads the states over the partners.
        boolean isPicked = partners.size() - 1 <= Math.floorMod(cell, Seat.MAJORITY);
        if (listed.slot() > newestSlot || (listed.slot() == newestSlot && isPicked)) {
            newestSlot = listed.slot();
            supplier = partner;
        }
        if (partners.size() < Quorum.size(count(Standing.SUSPECT), count(Standing.UNWITNESSED))) {
            return List.of();
        }
        trial = earlierFills > 0;
        fill = trial ? Fill.NONE : nextFill();
        return ask(partners);
    }

    private Fill nextFill() {
        return new Fill(self, earlierFills + 1, incarnation, false);
    }

    private boolean hasBegun() {
        return trial || !fill.isNone();
    }

    /** Whether it has the partners, and may wait only for some of them to count for more. */
    boolean awaitsTrust() {
        return !closed && (hasBegun() ? stalled && !doubted().isEmpty() : partners.size() >= Seat.MAJORITY);
    }

    List<Integer> askDoubtedAgain() {
        return hasBegun() ? ask(doubted()) : tryUnlessBegun();
    }

    private List<Integer> doubted() {
        return answers.entrySet().stream()
                .filter(each -> each.getValue().suspect() && !awaited.contains(each.getKey()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Too few may have listed it because the others have missed a swap. A trial finds out who they are. */
    boolean mayHaveMembersBehind() {
        return generation > 0 && partners.size() < Seat.MAJORITY;
    }

    List<Integer> tryUnlessBegun() {
        if (closed || hasBegun()) {
            return List.of();
        }
        trial = true;
        return ask(partners);
    }

    private int count(Standing standing) {
        return Collections.frequency(standings, standing);
    }

    private List<Integer> ask(List<Integer> nodes) {
        asked.addAll(nodes);
        awaited.addAll(nodes);
        return nodes;
    }

    /**
     * Whether the partners are only read so far. Nodes that go back to their earlier disks together list seats that fills
     * have ended, and only their answers show that. A claim on their word would end the disks that still hold the cell.
     */
    boolean isTrial() {
        return trial;
    }

    /** The claim that follows a trial whose answers are a quorum. */
    Vacancy inEarnest() {
        var claim = new Vacancy(cell, generation, self, incarnation);
        claim.partners.addAll(partners);
        claim.standings.addAll(standings);
        claim.ask(List.copyOf(new TreeSet<>(answers.keySet())));
        claim.state = state;
        claim.fill = nextFill();
        return claim;
    }

    /** Those that are to get the claim, and have not answered it. */
    List<Integer> awaited() {
        return awaited;
    }

    /** How many partners have said that they vote. */
    int voters() {
        return partners.size();
    }

    /** Whom else to ask, if the answers that are still to come cannot be enough. While none has come, nobody else would answer. */
    List<Integer> othersIfStalled(IntPredicate willAnswer) {
        if (closed || (answers.isEmpty() && !awaited.isEmpty())) {
            return List.of();
        }
        int coming = 0;
        for (int i = 0; i < awaited.size(); i++) {
            coming += willAnswer.test(awaited.get(i)) ? 1 : 0;
        }
        boolean lacksSupplier = state == null && !(awaited.contains(supplier) && willAnswer.test(supplier));
        if (coming > 0 && answers.size() + coming >= Seat.MAJORITY && !lacksSupplier) {
            return List.of();
        }
        stalled = true;
        var others =
                new ArrayList<>(state == null ? partners : state.membership().nodes());
        others.removeIf(node -> node == self || asked.contains(node));
        if (lacksSupplier && !answers.isEmpty()) {
            supplier = Collections.min(answers.keySet());
            answers.remove(supplier);
            others.add(supplier);
        }
        return ask(others);
    }

    /** The members have been handed this state, or its slot is the first without the swap that they had voted for. */
    List<Integer> askAll(CellState known) {
        trial |= !hasBegun();
        stalled = true;
        state = state == null || known.slot() > state.slot() ? known : state;
        return ask(known.membership().nodes().stream()
                .filter(node -> node != self && !awaited.contains(node))
                .toList());
    }

    /** The state that some member has yet to be handed, if the cell may need it. Such a one lacks its seat, or counts for less. */
    @Nullable
    CellState takeMissedState() {
        if (!stalled || state == null || oldestSlot >= state.slot() || handedOver == state.slot()) {
            return null;
        }
        handedOver = state.slot();
        return state;
    }

    Claim.InCell claimFor(int partner) {
        long knownSlot = state != null ? state.slot() : partner == supplier ? -1 : newestSlot;
        return new Claim.InCell(cell, generation, fill, knownSlot);
    }

    /** Returns the state to take the seat with, once the partners that hold this very fill are a quorum. */
    @Nullable
    CellState answeredBy(Integer partner, AcceptorState answer) {
        awaited.remove(partner);
        oldestSlot = answer.slot() < 0 ? oldestSlot : Math.min(oldestSlot, answer.slot());
        Fill latest = answer.boots().fills().in(generation).of(self);
        if (closed || !(trial || latest.isSameAs(fill))) {
            return null;
        }
        earlierFills = Math.max(earlierFills, latest.count());
        answers.put(partner, answer);
        CellState shown = answer.state();
        if (shown != null && shown.cell() == cell && (state == null || shown.slot() > state.slot())) {
            state = shown;
        }
        CellState newest = state;
        if (newest == null || answers.size() < Seat.MAJORITY) {
            return null;
        }
        answers.values().removeIf(each -> each.slot() > newest.slot());
        return hasQuorum() ? newest : null;
    }

    /**
     * Drops the answers that show a vote in the open slot for a swap whose result passes the test. Returns the highest
     * promise among them, or null if there is none.
     */
    @Nullable
    Ballot leaveOutVotersForSwaps(Predicate<CellState> test) {
        CellState newest = Objects.requireNonNull(state);
        Ballot highest = null;
        for (var each = answers.values().iterator(); each.hasNext(); ) {
            AcceptorState answer = each.next();
            Vote vote = answer.slot() == newest.slot() ? answer.highestKnown() : null;
            Membership next = vote == null ? null : vote.value().seatsAfter(generation);
            if (next != null
                    && test.test(new Action.Reseat(next).effectOn(newest).state())) {
                highest = highest == null || answer.promised().outranks(highest) ? answer.promised() : highest;
                each.remove();
            }
        }
        return highest;
    }

    boolean hasQuorum() {
        return new Tally(Objects.requireNonNull(state), answers::get).answered();
    }

    Fill fill() {
        return fill;
    }

    Collection<AcceptorState> answers() {
        return answers.values();
    }

    boolean isOpen() {
        return !closed;
    }

    void close() {
        closed = true;
        state = null;
        answers.clear();
    }
}
