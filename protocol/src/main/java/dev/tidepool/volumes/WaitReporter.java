package dev.tidepool.volumes;

import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cluster how long a client's promotes waited. Only the client knows: a node sees neither the look-up, nor
 * the lost packets, nor the promotes that reached nobody. One small report goes out, seconds after the answers.
 */
public final class WaitReporter implements Volumes.FailoverListener {
    private static final long LEAST_DELAY_NS = 5 * Scheduler.SECOND;

    /** Enough to find a live node. After that the report is dropped, so that a client that is cut off falls quiet. */
    private static final int MAX_NODES_TRIED = 7;

    public static final Method<Report, Nothing> WAITS = new Method<>(
                    MethodCode.INSPECT_WAITS, in -> new Report(in.int64(), Waits.read(in)), Nothing::read)
            .openTo(Role.SERVER);

    /** The id is random, and the same in every copy of one report. */
    public record Report(long id, Waits waits) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int64(id).value(waits);
        }
    }

    private final Rpc rpc;
    private final Supplier<List<Integer>> nodes;
    private @Nullable Waits unreported;

    public WaitReporter(Rpc rpc, Supplier<List<Integer>> nodes) {
        this.rpc = rpc;
        this.nodes = nodes;
    }

    @Override
    public void ended(long waitNs, boolean answered) {
        if (unreported == null) {
            var waits = new Waits();
            unreported = waits;
            rpc.scheduler().after(LEAST_DELAY_NS + rpc.random().nextLong(LEAST_DELAY_NS), () -> {
                unreported = null;
                send(new Report(rpc.random().nextLong(), waits), MAX_NODES_TRIED);
            });
        }
        unreported.record(waitNs, answered);
    }

    /** One node at a time, since a node knows a repeat of its own reports but not of another's. */
    private void send(Report report, int triesLeft) {
        List<Integer> known = nodes.get();
        if (triesLeft == 0 || known.isEmpty()) {
            return;
        }
        int node = known.get(rpc.random().nextInt(known.size()));
        rpc.ask(List.of(node), WAITS, Priority.BACKGROUND, report, Timeouts.SHORT_NS, receipt -> {
            if (receipt == null) {
                send(report, triesLeft - 1);
            }
        });
    }
}
