package dev.tidepool.health;

import dev.tidepool.env.Scheduler;

/**
 * How late a node's timers have lately run. Whatever keeps the loop from them keeps it from requests too, be it its own
 * work, a collector, or a neighbour on the same core.
 */
public final class LoadGauge {
    /** A sample counts for at most this much, plus four times the average, so one pause, however long, is no load. */
    private static final long SURPRISE_NS = 8 * Scheduler.MS;

    /** A failover is sent again after about this long. */
    private static final long SWAMPED_NS = 40 * Scheduler.MS;

    private static final int SAMPLES_AVERAGED = 8;

    private long lateNs;
    private long lastNs;

    /** Heartbeats give a sample a few times a second. Repair gives more while it has work. */
    public void sample(long timerLateNs) {
        lastNs = timerLateNs;
        lateNs += (Math.max(0, Math.min(timerLateNs, SURPRISE_NS + 4 * lateNs)) - lateNs) / SAMPLES_AVERAGED;
    }

    /** How long a message now waits before the loop sees it, if that is long and has lasted. Otherwise 0. */
    public long swampedNs() {
        return lateNs >= SWAMPED_NS && lastNs >= SWAMPED_NS ? lastNs : 0;
    }

    public long lateNs() {
        return lateNs;
    }
}
