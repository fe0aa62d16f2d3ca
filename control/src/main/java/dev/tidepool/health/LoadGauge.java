package dev.tidepool.health;

import dev.tidepool.rpc.RpcTimes;

/**
 * How late a node's timers have lately run. Whatever keeps the loop from them keeps it from requests too, be it its own
 * work, a collector, or a neighbour on the same core.
 */
public final class LoadGauge {

    private static final int SAMPLES_AVERAGED = 8;

    private long lateNs;
    private long lastNs;
    private long lastingNs;
    private Runnable onHoldingUp = () -> {};

    /** The listener hears when this node's want of a core delays a partner that is regaining its seats. */
    public void onHoldingUp(Runnable listener) {
        onHoldingUp = listener;
    }

    /** Such a partner has just asked this node. */
    public void servesAReturn() {
        if (lacksCores()) {
            onHoldingUp.run();
        }
    }

    /** Heartbeats give a sample a few times a second. Repair gives more while it has work. */
    public void sample(long timerLateNs) {
        lastingNs = Math.min(lastNs, timerLateNs);
        lastNs = timerLateNs;
        lateNs += (Math.max(0, Math.min(timerLateNs, HealthTimes.LOAD_SURPRISE_NS + 4 * lateNs)) - lateNs)
                / SAMPLES_AVERAGED;
    }

    /** How long a message now waits before the loop sees it, if that was long in the last two samples. Otherwise 0. */
    public long swampedNs() {
        return lastingNs >= RpcTimes.SWAMPED_QUEUE_NS ? lastNs : 0;
    }

    /** An idle loop sleeps in whole milliseconds, so its timers are never this late. */
    public boolean lacksCores() {
        return lateNs > HealthTimes.LOAD_SURPRISE_NS / 6;
    }

    /** Whether requests queue for so long that a few milliseconds of other work hardly add to their wait. */
    public boolean isCrowded() {
        return lateNs >= RpcTimes.NOTICEABLE_QUEUE_NS;
    }

    public long lateNs() {
        return lateNs;
    }
}
