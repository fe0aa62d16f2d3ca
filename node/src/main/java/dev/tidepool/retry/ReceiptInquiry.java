package dev.tidepool.retry;

import dev.tidepool.cell.CellState;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Asks all members of a cell what they remember of a key, until a report tells. */
final class ReceiptInquiry {
    private static final long PATIENCE_NS = Scheduler.SECOND;

    private final Predicate<ReceiptReport> actOn;
    private final Consumer<Boolean> ifNoneTells;
    private int awaited;
    private boolean heardAny;
    private boolean ended;

    /** {@code actOn} returns whether the report told, and {@code ifNoneTells} hears whether any came. */
    ReceiptInquiry(Predicate<ReceiptReport> actOn, Consumer<Boolean> ifNoneTells) {
        this.actOn = actOn;
        this.ifNoneTells = ifNoneTells;
    }

    void start(Rpc rpc, CellState known, Request request) {
        List<Integer> members = known.membership().nodes();
        awaited = members.size();
        var question = new ReceiptReport.Question(
                known.cell(), Objects.requireNonNull(request.key()).id());
        long patienceNs = Math.min(request.timeoutNs(), PATIENCE_NS);
        Priority priority = request.priority();
        for (int node : members) {
            Runnable ofOlderRelease =
                    () -> rpc.ask(List.of(node), ReceiptReport.METHOD, priority, question, patienceNs, this::heard);
            rpc.askOrElse(node, ReceiptReport.DATED, priority, question, patienceNs, this::heard, ofOlderRelease);
        }
    }

    private void heard(@Nullable ReceiptReport report) {
        if (ended) {
            return;
        }
        heardAny |= report != null;
        ended = report != null && actOn.test(report);
        if (!ended && --awaited == 0) {
            ifNoneTells.accept(heardAny);
        }
    }
}
