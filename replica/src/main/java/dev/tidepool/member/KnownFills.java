package dev.tidepool.member;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.store.Trust;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** The {@link Fills} that a node knows in each of its cells, its own among them. Most cells have none. */
public final class KnownFills {
    private final int self;
    private final Store store;
    private final Trust trust;
    private final List<Listener> listeners = new ArrayList<>();
    private final WireWriter scratch = new WireWriter();
    private LongConsumer onRefusal = cell -> {};
    private Predicate<Seat> isAlive = seat -> true;

    /** Hears of each change within a generation, and must only take note. */
    public interface Listener {
        void filled(ReplicaRow row, Fills before, Fills after);
    }

    KnownFills(int self, Store store, Trust trust) {
        this.self = self;
        this.store = store;
        this.trust = trust;
    }

    public void listen(Listener listener) {
        listeners.add(listener);
    }

    /** The listener hears of each cell whose fills have made the node refuse a caller of level 4. */
    public void onRefusal(LongConsumer listener) {
        onRefusal = listener;
    }

    void refusedCallerIn(long cell) {
        onRefusal.accept(cell);
    }

    /** The test finds the seats that this node takes to be alive, without regard to fills. */
    public void weighSwapsBy(Predicate<Seat> test) {
        isAlive = test;
    }

    /**
     * Whether the value is a swap that would end fills, and leave too few seats to refill from. Its proposer then looks for
     * a quorum without its voters, and overrides the veto if it finds none. While all seven members run, either such a
     * quorum exists or the voters are one, so the others need not yield. Otherwise the cell could be stuck where no tool
     * sees it, while one that is lost can be recovered.
     */
    boolean vetoes(Batch value, ReplicaRow row, Pledge pledge) {
        Fills known = in(row);
        Membership next = known.isEmpty() ? null : value.seatsAfter(row.generation());
        if (next == null) {
            return false;
        }
        List<Seat> present = row.seats();
        Vote shown = pledge.highestKnown();
        boolean isVoter = shown != null && next.equals(shown.value().seatsAfter(row.generation()));
        if (value.overridesVeto() && (isVoter || !known.asHeld(present).stream().allMatch(isAlive))) {
            return false;
        }
        var left = new ArrayList<>(next.seats());
        return left.removeIf(seat -> known.isClaimedAmong(seat, present))
                && left.stream().filter(isAlive).count() < Seat.MAJORITY;
    }

    public boolean isEmpty() {
        return store.size(Table.FILLS) == 0;
    }

    public Fills in(ReplicaRow row) {
        return isEmpty() ? Fills.NONE : in(row.cell(), row.generation());
    }

    public Fills in(CellState state) {
        return in(state.cell(), state.generation());
    }

    public Fills in(long cell, long generation) {
        byte[] stored = store.get(Table.FILLS, cell);
        return stored == null
                ? Fills.NONE
                : new WireReader(stored).whole(Fills::read).in(generation);
    }

    /** Takes another node's word, and returns all that is then known. A word can end this node's hold on its seat, but never begin one. */
    public Fills learn(ReplicaRow row, Fills heard) {
        var others = new ArrayList<>(heard.in(row.generation()).all());
        others.replaceAll(
                fill -> fill.node() == self && trust.standing(fill.holder()) != Standing.VOID ? fill.asClaim() : fill);
        return keep(row, others);
    }

    /** Whether this disk speaks for the node's seat, which that incarnation granted. The latest fill outranks the grant. */
    public boolean holdsSeat(long cell, long generation, int grantedBy) {
        Fill own = in(cell, generation).of(self);
        return (own.isNone() ? trust.standing(grantedBy) : standingUnder(own)) != Standing.VOID;
    }

    /** Whether the state gives the node a seat for which this disk does not speak. */
    public boolean lacksSeatIn(CellState state) {
        Seat seat = state.membership().seatOf(self);
        return seat != null && !holdsSeat(state.cell(), state.generation(), seat.incarnation());
    }

    /** A refilled seat may have lost any light promise, so it is never current. */
    Standing standingUnder(Fill own) {
        return own.seated() ? trust.standing(own.holder()).orWorse(Standing.INTACT) : Standing.VOID;
    }

    Fills keep(ReplicaRow row, List<Fill> fills) {
        Fills before = in(row);
        Fills after = before;
        boolean changed = false;
        for (int i = 0; i < fills.size(); i++) {
            Fill fill = fills.get(i);
            if (fill.isNewsTo(after.of(fill.node())) && !fill.isNone() && row.seatOf(fill.node()) != null) {
                after = after.with(row.generation(), fill);
                changed = true;
            }
        }
        if (changed) {
            store.put(Table.FILLS, row.cell(), scratch.encode(after));
            for (Listener listener : listeners) {
                listener.filled(row, before, after);
            }
        }
        return after;
    }
}
