package dev.tidepool.recovery;

import dev.tidepool.cell.CellState;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Responder;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/** A node's part in an {@link Erasure}. It answers whatever the cell's rows hold. */
public final class ErasureService {
    static final Method<Order, Trace> METHOD = new Method<>(MethodCode.RECOVERY_ERASE, Order::read, Trace::read);

    private final Store store;
    private final Replicas replicas;
    private final Runnable onErasure;

    /** Unless it {@code erases}, it only asks for the trace. */
    record Order(long cell, boolean erases) implements Writable {
        static Order read(WireReader in) {
            return new Order(in.int64(), in.bool());
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).bool(erases);
        }
    }

    /** Whether the node had a row, and the last epoch and stamp in it. Each is 0 if it cannot be read. */
    record Trace(boolean held, long epoch, long stamp) implements Writable {
        static Trace read(WireReader in) {
            return new Trace(in.bool(), in.int64(), in.int64());
        }

        @Override
        public void write(WireWriter out) {
            out.bool(held).int64(epoch).int64(stamp);
        }
    }

    /** {@code onErasure} runs also if this node had no row of the cell. */
    public ErasureService(Store store, Replicas replicas, Runnable onErasure) {
        this.onErasure = onErasure;
        this.store = store;
        this.replicas = replicas;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serve(METHOD, replicas.unlessFaulty(this::onOrder));
    }

    private void onOrder(Order order, Responder<Trace> responder) {
        long cell = order.cell();
        CellState last = replicas.quarantine().callOrNull(cell, () -> withVote(cell));
        last = last != null ? last : replicas.head(cell);
        boolean held = store.get(Table.REPLICAS, cell) != null;
        var trace = last == null
                ? new Trace(held, 0, 0)
                : new Trace(held, last.record().epoch(), last.receipts().nextStamp() - 1);
        if (order.erases() && held) {
            replicas.erase(cell);
        }
        if (order.erases()) {
            onErasure.run();
        }
        store.whenDurable(() -> responder.answer(trace));
    }

    private @Nullable CellState withVote(long cell) {
        CellState state = replicas.state(cell);
        return state == null ? null : replicas.asVoted(state);
    }
}
