package dev.tidepool.workload.report;

import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A history's outcomes and waits by op. {@link #toString} is the table that commands print. */
public final class Summary {
    private static final String LINE = "%-8s %9s %9s %9s %8s %8s %9s %9s %9s %9s %11s %11s\n";

    private final Map<Op, Waits> byOp = new EnumMap<>(Op.class);
    private final Waits all;

    public Summary(Collection<HistoryRow> rows) {
        rows.stream()
                .collect(Collectors.groupingBy(HistoryRow::op))
                .forEach((op, ofOp) -> byOp.put(op, new Waits(ofOp)));
        all = new Waits(rows);
    }

    public Waits of(Op op) {
        return byOp.getOrDefault(op, new Waits(List.of()));
    }

    public Waits all() {
        return all;
    }

    @Override
    public String toString() {
        var table = new StringBuilder(String.format(
                LINE,
                "op",
                "count",
                "ok",
                "refused",
                "failed",
                "unknown",
                "p50 ms",
                "p99 ms",
                "p99.9 ms",
                "max ms",
                "p99 unsent",
                "p99 sent"));
        byOp.forEach((op, waits) -> table.append(line(op.toString(), waits)));
        return table.append(line("all", all)).toString();
    }

    private static String line(String label, Waits waits) {
        return String.format(
                LINE,
                label,
                waits.count(),
                waits.count(Outcome.OK),
                waits.count(Outcome.REFUSED),
                waits.count(Outcome.FAILED),
                waits.count(Outcome.UNKNOWN),
                Waits.formatMs(waits.percentileUs(50)),
                Waits.formatMs(waits.percentileUs(99)),
                Waits.formatMs(waits.percentileUs(99.9)),
                Waits.formatMs(waits.percentileUs(100)),
                Waits.formatMs(waits.beforeSending().percentileUs(99)),
                Waits.formatMs(waits.afterSending().percentileUs(99)));
    }
}
