package dev.tidepool.health;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Congestion;

/**
 * How late a node's timers have lately run. Whatever keeps the loop from them keeps it from requests too, be it its own
 * work, a collector, or a neighbour on the same core.
 */
public final class LoadGauge {
    /** A sample counts for at most this much, plus four times the average, so one pause, however long, is no load. */
    private static final long SURPRISE_NS = 8 * Scheduler.MS;

    private static final int SAMPLES_AVERAGED = 8;

    /** A calm turn takes about half a millisecond. */
    private static final int TURNS_IN_ONE = 8;

    private long lateNs;
    private long lastNs;
    private long lastingNs;

    /** Heartbeats give a sample a few times a second. Repair gives more while it has work. */
    public void sample(long timerLateNs) {
        lastingNs = Math.min(lastNs, timerLateNs);
        lastNs = timerLateNs;
        lateNs += (Math.max(0, Math.min(timerLateNs, SURPRISE_NS + 4 * lateNs)) - lateNs) / SAMPLES_AVERAGED;
    }

    /** How long a message now waits before the loop sees it, if that was long in the last two samples. Otherwise 0. */
    public long swampedNs() {
        return lastingNs >= Congestion.SWAMPED_NS ? lastNs : 0;
    }

    /** An idle loop sleeps in whole milliseconds, so its timers are never this late. */
    public boolean lacksCores() {
        return lateNs > SURPRISE_NS / 6;
    }

    /** Whether requests queue for so long that a few milliseconds of other work hardly add to their wait. */
    public boolean isCrowded() {
        return lateNs >= Congestion.NOTICEABLE_NS;
    }

    /** How much pressing work to do in one turn of the loop. On a crowded one each further turn costs a wait. */
    public int perTurn(int ifCalm) {
        return isCrowded() ? TURNS_IN_ONE * ifCalm : ifCalm;
    }

    public long lateNs() {
        return lateNs;
    }
}
