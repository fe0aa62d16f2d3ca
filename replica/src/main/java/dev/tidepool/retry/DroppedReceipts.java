package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Receipts.Receipt;
import dev.tidepool.cell.Result;
import dev.tidepool.driver.Request;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The receipts that this node has lately seen its cells drop. A state drops some of its last {@link Receipts#MAX_COUNT} to
 * make room for large reads, and callers of 0.8.0 compute that too. So those are saved in a row beside the state.
 */
public final class DroppedReceipts implements Replicas.Listener {
    private static final int MAX_BYTES = 8 << 20;

    private final Replicas replicas;
    private final Store store;
    private final IntSupplier protocol;

    /** In the order of their last changes. */
    private final Map<Long, ReceiptHistory> histories = new LinkedHashMap<>();

    private int bytes;

    public DroppedReceipts(Replicas replicas, Store store, IntSupplier protocol) {
        this.replicas = replicas;
        this.store = store;
        this.protocol = protocol;
    }

    public void serve(Dispatcher dispatcher) {
        replicas.listen(this);
        dispatcher.serve(ReceiptReport.METHOD, (question, responder) -> responder.answer(report(question)));
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = after.state();
        if (state == null || state.isSystem() || state.receipts().horizon() == 0) {
            return;
        }
        List<Receipt> dropped = old == null ? null : state.receiptsDroppedSince(old);
        if (dropped != null && dropped.isEmpty()) {
            return;
        }
        ReceiptHistory history = forget(state.cell());
        if (old == null || dropped == null) {
            history = new ReceiptHistory(state);
            store.remove(Table.RECEIPTS, state.cell());
        } else {
            history = history != null ? history : savedUpTo(old);
            dropped.forEach(history::add);
            save(old, dropped, state);
        }
        histories.put(state.cell(), history);
        bytes += history.heapBytes();
        for (var oldestFirst = histories.values().iterator(); bytes > MAX_BYTES; oldestFirst.remove()) {
            bytes -= oldestFirst.next().heapBytes();
        }
    }

    @Override
    public void dropped(long cell, Replica before) {
        forget(cell);
        store.remove(Table.RECEIPTS, cell);
    }

    private @Nullable ReceiptHistory forget(long cell) {
        ReceiptHistory history = histories.remove(cell);
        bytes -= history == null ? 0 : history.heapBytes();
        return history;
    }

    private void save(CellState old, List<Receipt> dropped, CellState state) {
        int lacking = Receipts.MAX_COUNT - state.receipts().count();
        if (lacking <= 0 || state.deleted() || protocol.getAsInt() < Protocol.OLDEST) {
            store.remove(Table.RECEIPTS, state.cell());
            return;
        }
        ReceiptHistory saved = savedUpTo(old);
        dropped.forEach(saved::add);
        saved.trimTo(lacking);
        Receipt next = state.receipts().recent().get(0);
        var row = new WireWriter().int64(next.id()).varint(next.stamp()).value(saved);
        store.put(Table.RECEIPTS, state.cell(), row.toArray());
    }

    /** A crash can part a row from its state. So it names the receipt that follows it, and else counts as none. */
    private ReceiptHistory savedUpTo(CellState state) {
        byte[] row = store.get(Table.RECEIPTS, state.cell());
        if (row == null || state.receipts().count() == 0) {
            return new ReceiptHistory(state);
        }
        Receipt next = state.receipts().recent().get(0);
        var in = new WireReader(row);
        try {
            return in.int64() == next.id() && in.varint() == next.stamp()
                    ? in.whole(ReceiptHistory::read)
                    : new ReceiptHistory(state);
        } catch (MalformedException e) {
            return new ReceiptHistory(state); // That costs an answer at most, where a fault would cost the replica.
        }
    }

    /** The same write, known to be absent from this node's state if that takes the node's memory to tell. */
    public Request tracked(Request write, CellState own) {
        Request.Key key = Objects.requireNonNull(write.key());
        boolean isPast = own.receipts().mayHaveDropped(key.stamp());
        // In a busy cell the slot that is under way may pass the stamp, before the write has seen any state.
        boolean isAtRisk = !write.action().endsEpoch();
        if (!(isPast || isAtRisk) || replicas.slot(own.cell()) != own.slot()) {
            return write;
        }
        for (long id : key.spellings()) {
            if (isPast
                    ? !report(own, id).rulesOut(write.action(), key.stamp())
                    : own.receipts().find(id) != null) {
                return write;
            }
        }
        return write.withKey(key.knownAbsentFrom(own));
    }

    ReceiptReport report(ReceiptReport.Question question) {
        CellState state = replicas.state(question.cell());
        return state == null || state.isSystem() ? ReceiptReport.TELLS_NOTHING : report(state, question.id());
    }

    private ReceiptReport report(CellState state, long id) {
        ReceiptHistory history = histories.get(state.cell());
        history = history != null ? history : savedUpTo(state);
        Result kept = state.receipts().find(id);
        return kept != null ? history.report(state, kept) : history.report(state, id);
    }
}
