package dev.tidepool.supervisor;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the server that slows a primary's writes. A write waits for both disks and the link between them, so if this disk
 * syncs quickly, it is the other server or the way there. The supervisor's thread owns it.
 */
final class SlowWrites {
    /** Writes queue behind large ones, so this is far above what a disk needs. */
    static final long SLOW_MS = 500;

    private static final Logger LOG = LoggerFactory.getLogger(SlowWrites.class);

    /** One stall names nobody: writes must be slow this long after the first, and none of that volume quick between. */
    static final long LASTING_MS = 10_000;

    private static final long REPORT_GAP_MS = 60_000;

    private final String me;
    private final Consumer<String> report;
    private final Map<String, Long> nextReportMs = new HashMap<>();

    SlowWrites(String me, Consumer<String> report) {
        this.me = me;
        this.report = report;
    }

    /** @param mirror the server that the volume's writes also go to, if any */
    void take(String volume, @Nullable String mirror, long writeMs, long syncMs, long nowMs) {
        String slow = mirror == null || 4 * syncMs >= SLOW_MS ? me : mirror;
        if (nowMs >= nextReportMs.getOrDefault(slow, Long.MIN_VALUE)) {
            nextReportMs.put(slow, nowMs + REPORT_GAP_MS);
            report.accept(slow);
            LOG.warn(
                    "{}: writes take {} ms, and this server's disk syncs in {} ms. So {} is slow{}",
                    volume,
                    writeMs,
                    syncMs,
                    slow,
                    slow.equals(me) ? "" : ", or the link to it");
        }
    }

    /** One volume's run of slow writes. Thread-safe. */
    static final class Run {
        private long sinceMs = Long.MAX_VALUE;

        /** Returns whether the run has lasted long enough to be reported, and then begins the next. */
        synchronized boolean lastsWith(long writeMs, long nowMs) {
            sinceMs = writeMs < SLOW_MS ? Long.MAX_VALUE : Math.min(sinceMs, nowMs);
            boolean lasts = sinceMs <= nowMs - LASTING_MS;
            sinceMs = lasts ? nowMs : sinceMs;
            return lasts;
        }
    }
}
