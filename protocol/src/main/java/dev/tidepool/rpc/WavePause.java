package dev.tidepool.rpc;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/**
 * Keeps one kind of background work out of the way of waves of failovers. The work also sits out the lulls between
 * waves, since the next would meet what it had begun. While waves go on it still gets its turns, so it never starves.
 * See journal/failovers-first.md.
 */
public final class WavePause {
    private final WaveGauge waves;
    private final long calmNs;
    private final long longestNs;
    private final long turnNs;
    private long beganNs;

    private WavePause(WaveGauge waves, long calmNs, long longestNs, long turnNs) {
        this.waves = waves;
        this.calmNs = calmNs;
        this.longestNs = longestNs;
        this.turnNs = turnNs;
        beganNs = waves.scheduler.nowNs() - longestNs - turnNs;
    }

    /**
     * For drains and hand-overs. A rack's storm lasts 10 s and its death is known after 2, so the longest pause sees the
     * storm out.
     */
    public static WavePause untilTheStormEnds(WaveGauge waves) {
        return new WavePause(waves, RpcTimes.LULL_NS, 8_500 * MS, 5 * SECOND);
    }

    /** For work that is in no hurry. It also lets the attaches pass, and the deposed primaries if their rack returns. */
    public static WavePause untilAllIsCalm(WaveGauge waves) {
        return new WavePause(waves, 3 * RpcTimes.LULL_NS, 60 * SECOND, 60 * SECOND);
    }

    /** How long until it is worth asking again, or 0 if the work may go on. Ask only with work to do: that begins the pause. */
    public long leftNs() {
        long untilCalmNs = calmNs - waves.agoNs();
        if (untilCalmNs <= 0) {
            return 0;
        }
        long nowNs = waves.scheduler.nowNs();
        if (nowNs - beganNs >= longestNs + turnNs) {
            beganNs = nowNs;
        }
        return Math.max(0, Math.min(untilCalmNs, beganNs + longestNs - nowNs));
    }

    /** Runs the task now, or as soon as the pause is over. */
    public void then(Runnable task) {
        long leftNs = leftNs();
        if (leftNs == 0) {
            task.run();
        } else {
            waves.scheduler.after(leftNs, () -> then(task));
        }
    }
}
