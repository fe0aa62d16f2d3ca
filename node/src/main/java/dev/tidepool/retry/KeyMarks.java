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
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A member's {@link KeyMark}s, on disk. Only a volume's own servers and operators add any, and most cells have none. */
public final class KeyMarks implements Replicas.Listener {
    private static final int MAX_PER_CELL = 64;
    private static final long HANDOVER_NS = 60 * Scheduler.SECOND;

    private final Store store;
    private final Replicas replicas;
    private final Rpc rpc;
    private final BooleanSupplier levelAllows;
    private final SyncedReplies synced;

    public KeyMarks(Store store, Replicas replicas, Rpc rpc, BooleanSupplier levelAllows) {
        this.store = store;
        this.replicas = replicas;
        this.rpc = rpc;
        this.synced = new SyncedReplies(store);
        this.levelAllows = levelAllows;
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
        marksOf(state.cell()).forEach((id, mark) -> {
            var offer = new KeyMark.Offer(state.cell(), null, id, mark);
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
        Map<Long, KeyMark> marks = marksOf(offer.cell());
        KeyMark known = marks.getOrDefault(offer.id(), KeyMark.NONE);
        KeyMark merged = known.and(offer.mark());
        if (offer.mark().equals(KeyMark.NONE) || !levelAllows.getAsBoolean() || !mayAdd(offer, responder.claims())) {
            responder.answer(known);
            return;
        }
        if (!merged.equals(known)) {
            marks.put(offer.id(), merged);
            save(offer.cell(), marks);
        }
        synced.answer(responder, merged);
    }

    private void save(long cell, Map<Long, KeyMark> marks) {
        if (marks.size() > MAX_PER_CELL) {
            marks.remove(marks.keySet().iterator().next());
        }
        var row = new WireWriter();
        marks.forEach((id, mark) -> row.int64(id).value(mark));
        store.put(Table.KEY_MARKS, cell, row.toArray());
    }

    /** By the key's id, the oldest first. */
    private Map<Long, KeyMark> marksOf(long cell) {
        var marks = new LinkedHashMap<Long, KeyMark>();
        byte[] row = store.get(Table.KEY_MARKS, cell);
        for (var in = new WireReader(row == null ? new byte[0] : row); in.hasMore(); ) {
            marks.put(in.int64(), KeyMark.read(in));
        }
        return marks;
    }

    private boolean mayAdd(KeyMark.Offer offer, @Nullable Claims caller) {
        Replica replica = replicas.get(offer.cell());
        String server = offer.server();
        if (replica == null || (caller == null && server == null)) {
            return replica != null; // A newcomer may have no state yet.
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
