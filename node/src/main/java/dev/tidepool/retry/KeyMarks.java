package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A member's {@link KeyMark}s, on disk. Only a volume's own servers and operators add any, and most cells have none. */
public final class KeyMarks implements Replicas.Listener {
    private static final int NO_REPLICA_HINT_MS = 200;
    private static final long HANDOVER_NS = 60 * Scheduler.SECOND;

    private final Store store;
    private final Replicas replicas;
    private final Rpc rpc;
    private final BooleanSupplier levelAllows;
    private final LongSupplier nowUs;
    private final SyncedReplies synced;

    public KeyMarks(Store store, Replicas replicas, Rpc rpc, BooleanSupplier levelAllows, LongSupplier nowUs) {
        this.store = store;
        this.replicas = replicas;
        this.rpc = rpc;
        this.synced = new SyncedReplies(store);
        this.levelAllows = levelAllows;
        this.nowUs = nowUs;
    }

    public void serve(Dispatcher dispatcher) {
        replicas.listen(this);
        dispatcher.serveSequels(KeyMark.METHOD, replicas.unlessFaulty(this::onOffer));
    }

    /** Each old member hands its marks to the newcomers, so that they outlive any number of repairs. */
    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = after.state();
        if (old == null || state == null || state.generation() == old.generation()) {
            return;
        }
        marksOf(state.cell()).forEach((keys, mark) -> {
            var offer = new KeyMark.Offer(state.cell(), null, keys, mark);
            for (Seat seat : state.membership().seats()) {
                if (seat.node() != replicas.node() && !old.membership().seats().contains(seat)) {
                    rpc.ask(List.of(seat.node()), KeyMark.METHOD, Priority.BACKGROUND, offer, HANDOVER_NS, known -> {});
                }
            }
        });
    }

    @Override
    public void dropped(long cell, Replica before) {
        if (store.get(Table.KEY_MARKS, cell) != null) {
            store.remove(Table.KEY_MARKS, cell);
        }
    }

    private void onOffer(KeyMark.Offer offer, Responder<KeyMark> responder) {
        Replica replica = replicas.get(offer.cell());
        if (replica == null) {
            // It may have lost its disk, so its having no mark must not count toward a majority.
            responder.unable(NO_REPLICA_HINT_MS);
            return;
        }
        CellMarks marks = marksOf(offer.cell());
        KeyMark known = marks.on(offer.keys());
        KeyMark merged = known.and(offer.mark());
        if (offer.mark().equals(KeyMark.NONE)
                || !levelAllows.getAsBoolean()
                || !mayAdd(offer, replica, responder.claims())) {
            responder.answer(known);
            return;
        }
        if (!merged.equals(known)) {
            marks.add(offer.keys(), offer.mark());
            store.put(Table.KEY_MARKS, offer.cell(), marks.encode());
        }
        synced.answer(responder, merged);
    }

    private CellMarks marksOf(long cell) {
        return new CellMarks(store.get(Table.KEY_MARKS, cell));
    }

    private boolean mayAdd(KeyMark.Offer offer, Replica replica, @Nullable Claims caller) {
        String server = offer.server();
        if (caller == null && server == null) {
            return true; // A newcomer may have no state yet.
        }
        // No key that is ahead is refused. A range that reached into the future would outlast its server's revocation.
        if (caller != null
                && offer.mark().refused()
                && offer.keys().lastStamp() > nowUs.getAsLong() + 2 * KeyedWrite.MAX_AHEAD_US) {
            return false;
        }
        CellState state = replica.state();
        if (state == null || state.isSystem() || replica.seat(replicas.node()) == null) {
            return false;
        }
        VolumeRecord record = state.record();
        return caller != null
                ? caller.isServer(record.primary()) || caller.isServer(record.secondary())
                : server != null && record.hasCopyOn(server);
    }
}
