package dev.tidepool.member;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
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
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@link Fills} that a node knows in each of its cells, its own among them. Most cells have none. */
public final class KnownFills {
    private final int self;
    private final Store store;
    private final Trust trust;
    private final List<Listener> listeners = new ArrayList<>();
    private final WireWriter scratch = new WireWriter();
    private SwapJudge swapJudge = (value, row, known, shown) -> false;

    /** Is asked before each vote in a cell that has fills, since a swap would end them or may name seats that are as lost. */
    public interface SwapJudge {
        /** {@code shown} is the highest vote that this member knows of in the open slot. */
        boolean vetoes(Batch value, ReplicaRow row, Fills known, @Nullable Vote shown);
    }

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

    public void weighSwapsBy(SwapJudge judge) {
        swapJudge = judge;
    }

    boolean vetoes(Batch value, ReplicaRow row, Pledge pledge) {
        Fills known = in(row);
        return !known.isEmpty() && swapJudge.vetoes(value, row, known, pledge.highestKnown());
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
        WireReader in = stored == null ? null : new WireReader(stored);
        Fills found = Fills.NONE;
        while (in != null && in.hasMore() && found.isEmpty()) {
            found = Fills.read(in).in(generation);
        }
        return found;
    }

    /** A stored row has one generation's fills, or those of two if a crash came in the middle of a swap. */
    public static List<Fill> allIn(byte[] stored) {
        var all = new ArrayList<Fill>();
        for (var in = new WireReader(stored); in.hasMore(); ) {
            all.addAll(Fills.read(in).all());
        }
        return all;
    }

    /**
     * Logs the fills that a state of another generation names, before that state is. The old state's stay beside them, so
     * that a crash leaves the row with its fills whichever state it has.
     *
     * @return those of the new generation
     */
    Fills beginGeneration(@Nullable CellState old, CellState state, Fills named) {
        Fills before = old == null ? Fills.NONE : in(old);
        Fills next = in(state);
        boolean lasting = old != null && old.generation() >= state.anchoredIn();
        for (Fill fill : named.in(state.generation()).all()) {
            Fill had = before.of(fill.node());
            boolean stays =
                    lasting && old != null && had.isSameAs(fill) && had.seated() && keepsSeat(fill.node(), old, state);
            Fill taken = stays ? had : asHeard(fill);
            next = taken.isNewsTo(next.of(fill.node())) ? next.with(state.generation(), taken) : next;
        }
        if (!next.isEmpty()) {
            store.put(
                    Table.FILLS,
                    state.cell(),
                    scratch.clear().value(next).value(before).toArray());
        }
        return next;
    }

    private static boolean keepsSeat(int node, CellState old, CellState state) {
        return Objects.equals(old.membership().seatOf(node), state.membership().seatOf(node));
    }

    /** Takes another node's word, and returns all that is then known. A word can end this node's hold on its seat, but never begin one. */
    public Fills learn(ReplicaRow row, Fills heard) {
        var others = new ArrayList<>(heard.in(row.generation()).all());
        others.replaceAll(this::asHeard);
        return keep(row, others);
    }

    private Fill asHeard(Fill fill) {
        return fill.node() == self && trust.standing(fill.holder()) != Standing.VOID ? fill.asClaim() : fill;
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
