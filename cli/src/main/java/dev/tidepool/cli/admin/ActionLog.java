package dev.tidepool.cli.admin;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.volumes.Remark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Has the seeds log what an operator does. */
public final class ActionLog {
    /** It waits for no more answers than these. */
    private static final int ENOUGH_COPIES = 3;

    private ActionLog() {}

    /** Returns whether any node has it. Of the texts with one id, the last counts. */
    public static boolean tell(ClusterFile cluster, long id, String volume, long startNs, String text)
            throws IOException {
        List<Integer> seeds = cluster.seedIds();
        var keepers = new ArrayList<Integer>();
        var silent = new ArrayList<Integer>();
        try (var connection = new Connection(cluster)) {
            long tookMs = (System.nanoTime() - startNs) / Scheduler.MS;
            var remark = new Remark(id, volume, /* ageMs= */ tookMs, tookMs, text);
            return connection.await(done -> {
                for (int seed : seeds) {
                    connection.rpc.ask(
                            List.of(seed), Remark.ACTION, Priority.CLIENT, remark, Timeouts.SHORT_NS, receipt -> {
                                (receipt == null ? silent : keepers).add(seed);
                                if (keepers.size() == ENOUGH_COPIES || keepers.size() + silent.size() == seeds.size()) {
                                    done.accept(!keepers.isEmpty());
                                }
                            });
                }
            });
        }
    }
}
