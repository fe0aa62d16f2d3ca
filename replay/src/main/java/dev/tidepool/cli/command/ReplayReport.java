package dev.tidepool.cli.command;

import dev.tidepool.cli.replay.Recording;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import dev.tidepool.workload.report.Summary;
import dev.tidepool.workload.report.Waits;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A replay's summary as JSON. An infinite wait is null. */
record ReplayReport(double createSeconds, long troubles, Map<String, OpReport> ops) {
    record OpReport(
            long ok,
            long refused,
            long failed,
            long unknown,
            @Nullable Long p50Us,
            @Nullable Long p99Us,
            @Nullable Long p999Us,
            @Nullable Long maxUs,
            @Nullable Long p99UnsentUs,
            @Nullable Long p99SentUs) {}

    static ReplayReport of(Summary summary, Recording result) {
        var ops = new LinkedHashMap<String, OpReport>();
        for (Op op : Op.values()) {
            Waits waits = summary.of(op);
            if (waits.count() > 0) {
                ops.put(
                        op.toString(),
                        new OpReport(
                                waits.count(Outcome.OK),
                                waits.count(Outcome.REFUSED),
                                waits.count(Outcome.FAILED),
                                waits.count(Outcome.UNKNOWN),
                                finite(waits, 50),
                                finite(waits, 99),
                                finite(waits, 99.9),
                                finite(waits, 100),
                                finite(waits.beforeSending(), 99),
                                finite(waits.afterSending(), 99)));
            }
        }
        return new ReplayReport(result.creation().toMillis() / 1000.0, result.troubles(), ops);
    }

    private static @Nullable Long finite(Waits waits, double percent) {
        long waitUs = waits.percentileUs(percent);
        return waitUs == HistoryRow.INFINITE_US ? null : waitUs;
    }
}
