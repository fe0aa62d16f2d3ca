package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Receipts.Receipt;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Dispatcher;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The receipts that this node has lately seen its cells drop. */
public final class DroppedReceipts implements Replicas.Listener {
    private static final int MAX_BYTES = 4 << 20;

    /** 8,000 receipts with no values: several seconds of the busiest volume. */
    private static final int MAX_BYTES_PER_CELL = 512 << 10;

    /** Beyond those bytes, this many refusals are kept by their ids alone. */
    private static final int MAX_REFUSAL_IDS = 4_096;

    private static final int REFUSAL_ID_BYTES = 40;
    private static final int RECEIPT_BYTES = 64;
    private static final int HISTORY_BYTES = 256;

    private final Replicas replicas;

    /** In the order of their last changes. */
    private final Map<Long, History> histories = new LinkedHashMap<>();

    private int bytes;

    public DroppedReceipts(Replicas replicas) {
        this.replicas = replicas;
    }

    public void serve(Dispatcher dispatcher) {
        replicas.listen(this);
        dispatcher.serve(ReceiptReport.METHOD, (question, responder) -> {
            ReceiptReport report = report(question);
            responder.answer(responder.callerLevel() >= Protocol.V5 ? report : report.withoutReach());
        });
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
        History history = histories.remove(state.cell());
        bytes -= history == null ? 0 : history.bytes;
        if (old == null || dropped == null) {
            history = new History(state);
        } else {
            history = history != null ? history : new History(old);
            for (Receipt receipt : dropped) {
                history.add(receipt);
            }
        }
        histories.put(state.cell(), history);
        bytes += history.bytes;
        makeRoom();
    }

    private void makeRoom() {
        for (var oldestFirst = histories.values().iterator(); bytes > MAX_BYTES; oldestFirst.remove()) {
            bytes -= oldestFirst.next().bytes;
        }
    }

    ReceiptReport report(ReceiptReport.Question question) {
        CellState state = replicas.state(question.cell());
        if (state == null || state.isSystem()) {
            return ReceiptReport.NO_SUCH_CELL;
        }
        History history = histories.get(state.cell());
        history = history != null ? history : new History(state);
        Result kept = state.receipts().find(question.id());
        return new ReceiptReport(
                state,
                kept != null ? kept : history.find(question.id()),
                history.horizon,
                history.refusalHorizonFor(question.id()),
                history.reach);
    }

    private record Dropped(long id, long stamp, Result result, int bytes) {}

    private record Refusal(long id, long stamp) {}

    /** All that one cell dropped, with no gap, up to the node's state of it. */
    private static final class History {
        final ArrayDeque<Dropped> dropped = new ArrayDeque<>(2);
        final ArrayDeque<Refusal> olderRefusals = new ArrayDeque<>(0);
        long horizon;
        long refusalHorizon;
        long reach;
        int bytes = HISTORY_BYTES;

        History(CellState first) {
            horizon = first.receipts().horizon();
            refusalHorizon = horizon;
            reach = Math.min(first.receipts().reach(), first.record().epoch() + 1);
        }

        void add(Receipt receipt) {
            Dropped last = dropped.peekLast();
            Result result = receipt.result();
            int size = RECEIPT_BYTES;
            if (last != null && result.values().isEmpty() && last.result().equals(result)) {
                result = last.result(); // A run of puts shares one.
            } else {
                size += result.heapBytes();
            }
            dropped.add(new Dropped(receipt.id(), receipt.stamp(), result, size));
            bytes += size;
            while (bytes - REFUSAL_ID_BYTES * olderRefusals.size() > MAX_BYTES_PER_CELL) {
                Dropped oldest = dropped.remove();
                bytes -= oldest.bytes();
                horizon = Math.max(horizon, oldest.stamp());
                reach = oldest.result().record().epoch() + 1;
                if (oldest.result().verdict() != Verdict.OK) {
                    keepId(oldest);
                }
            }
        }

        private void keepId(Dropped refusal) {
            olderRefusals.add(new Refusal(refusal.id(), refusal.stamp()));
            if (olderRefusals.size() > MAX_REFUSAL_IDS) {
                refusalHorizon = Math.max(refusalHorizon, olderRefusals.remove().stamp());
            } else {
                bytes += REFUSAL_ID_BYTES;
            }
        }

        long refusalHorizonFor(long id) {
            return olderRefusals.stream().anyMatch(each -> each.id() == id) ? horizon : refusalHorizon;
        }

        @Nullable
        Result find(long id) {
            for (Dropped each : dropped) {
                if (each.id() == id) {
                    return each.result();
                }
            }
            return null;
        }
    }
}
