package dev.tidepool.volumes;

import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tells some node of a rollback, again and again, until each such volume agrees with the client. Idle, it has no timer. */
final class RollbackAlarm {

    /** Ten times what a storage server holds. A further volume is still withheld, and is reported once there is room. */
    private static final int MAX_VOLUMES = 1_024;

    private final Rpc rpc;
    private final Supplier<List<Integer>> nodes;
    private final GuardedRead read;
    private final Consumer<Rollback> log;
    private final Map<String, Rollback> open = new LinkedHashMap<>();

    interface GuardedRead {
        void start(String volume, long timeoutNs, Consumer<Outcome> done);
    }

    RollbackAlarm(Rpc rpc, Supplier<List<Integer>> nodes, GuardedRead read, Consumer<Rollback> log) {
        this.rpc = rpc;
        this.nodes = nodes;
        this.read = read;
        this.log = log;
    }

    void raise(Rollback rollback) {
        boolean first = open.isEmpty();
        if (open.size() < MAX_VOLUMES && open.put(rollback.volume(), rollback) == null) {
            log.accept(rollback);
        }
        if (first) {
            report(rollback);
        }
    }

    private void report(Rollback rollback) {
        var known = new ArrayList<>(nodes.get());
        Collections.rotate(known, rpc.random().nextInt(known.size()));
        rpc.ask(known, Rollback.METHOD, Priority.CLIENT, rollback, Pauses.REPORT_AGAIN_NS, receipt -> {});
        rpc.scheduler().after(Pauses.REPORT_AGAIN_NS, this::review);
    }

    /** A volume that gives no answer stays open. */
    private void review() {
        Rollback oldest = open.values().iterator().next();
        read.start(oldest.volume(), Timeouts.USUAL_NS, outcome -> {
            if (outcome.reason() != null && outcome.reason() != Outcome.Reason.GONE) {
                report(open.getOrDefault(oldest.volume(), oldest));
                return;
            }
            open.remove(oldest.volume());
            if (!open.isEmpty()) {
                review();
            }
        });
    }
}
