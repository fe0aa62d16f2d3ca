package dev.tidepool.workload.report;

import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Outcome;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The outcomes and exact wait percentiles of some operations. */
public final class Waits {
    private final Collection<HistoryRow> rows;
    private final long[] sortedUs;
    private final Map<Outcome, Long> outcomeCounts;

    public Waits(Collection<HistoryRow> rows) {
        this(rows, HistoryRow::waitUs);
    }

    private Waits(Collection<HistoryRow> rows, ToLongFunction<HistoryRow> partUs) {
        this.rows = rows;
        sortedUs = rows.stream().mapToLong(partUs).sorted().toArray();
        outcomeCounts = rows.stream().collect(Collectors.groupingBy(HistoryRow::outcome, Collectors.counting()));
    }

    /** The part of each wait that passed in the load generator, before the client was asked. */
    public Waits beforeSending() {
        return new Waits(rows, row -> row.startUs() - row.dueUs());
    }

    public Waits afterSending() {
        return new Waits(rows, row -> row.outcome().isAnswer() ? row.endUs() - row.startUs() : HistoryRow.INFINITE_US);
    }

    public long count() {
        return sortedUs.length;
    }

    public long count(Outcome outcome) {
        return outcomeCounts.getOrDefault(outcome, 0L);
    }

    /**
     * The least wait that this share of the operations stayed within, or {@link HistoryRow#INFINITE_US}. It is 0 if there
     * were none.
     */
    public long percentileUs(double percent) {
        // In decimal, since 99.9% of 1,000 is just over 999 in binary.
        int rank = BigDecimal.valueOf(percent)
                .multiply(BigDecimal.valueOf(sortedUs.length, 2))
                .setScale(0, RoundingMode.CEILING)
                .intValueExact();
        return sortedUs.length == 0 ? 0 : sortedUs[Math.max(rank, 1) - 1];
    }

    /** A wait in milliseconds, or "inf". */
    public static String formatMs(long waitUs) {
        return waitUs == HistoryRow.INFINITE_US ? "inf" : String.format(Locale.ROOT, "%.2f", waitUs / 1000.0);
    }
}
