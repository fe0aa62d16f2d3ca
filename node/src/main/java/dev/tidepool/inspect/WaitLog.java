package dev.tidepool.inspect;

import dev.tidepool.env.Scheduler;
import dev.tidepool.volumes.WaitReporter;
import dev.tidepool.volumes.Waits;
import java.util.ArrayDeque;
import java.util.TreeMap;

/** The failover waits that one node has been told of. It has no timer: old minutes are dropped when it is used. */
final class WaitLog {
    static final int RECENT_MINUTES = 15;

    /** A report is repeated for a second at most, and a node gets a few a second. */
    private static final int REMEMBERED_REPORTS = 256;

    private final Scheduler scheduler;
    private final Waits sinceStart = new Waits();
    private final TreeMap<Long, Waits> byMinute = new TreeMap<>();
    private final ArrayDeque<Long> reportIds = new ArrayDeque<>();

    WaitLog(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void record(long waitNs, boolean answered) {
        sinceStart.record(waitNs, answered);
        thisMinute().record(waitNs, answered);
    }

    void heard(WaitReporter.Report report) {
        if (reportIds.contains(report.id())) {
            return;
        }
        if (reportIds.size() == REMEMBERED_REPORTS) {
            reportIds.remove();
        }
        reportIds.add(report.id());
        sinceStart.add(report.waits());
        thisMinute().add(report.waits());
    }

    Waits sinceStart() {
        return new Waits().add(sinceStart);
    }

    Waits recent() {
        var sum = new Waits();
        byMinute.tailMap(minute() - RECENT_MINUTES, false).values().forEach(sum::add);
        return sum;
    }

    private Waits thisMinute() {
        byMinute.headMap(minute() - RECENT_MINUTES, true).clear();
        return byMinute.computeIfAbsent(minute(), minute -> new Waits());
    }

    private long minute() {
        return Math.floorDiv(scheduler.nowNs(), Scheduler.MINUTE);
    }
}
