package dev.tidepool.repair.schedule;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.LoadGauge;
import dev.tidepool.member.PassPace;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.rpc.WavePause;

/**
 * Sets the pace of a node's background work: slower under load, and paused in waves of failovers. See
 * journal/cheap-repair.md and journal/failovers-first.md.
 */
public final class Pacer {
    /** An idle loop sleeps in whole milliseconds, so its timers run about this late. */
    private static final double CALM_NS = Scheduler.MS / 2.0;

    /** No load stops repair for good. */
    private static final double MOST_SLOWDOWN = 1_000;

    /** For the search for cells that lack members. The load may be a neighbour's, and a lost cell is worse than a queue. */
    private static final double MOST_SLOWDOWN_IF_SHORT = 100;

    /** The pause for each cell, at a weight of 1 on a calm node. */
    private static final double CELL_NS = 2.0 * Scheduler.MS;

    /**
     * All nodes hear of a change at once, and would all start at once, before any gauge has moved. So even a short
     * backlog is spread over this time, which is about what it takes to find a death. Cells that lack more than one
     * member get less, by their weight.
     */
    private static final double SPREAD_NS = 1.5 * Scheduler.SECOND;

    private static final int PASS_SLICE_ROWS = 256;
    private static final long PASS_SLICE_COST_NS = Scheduler.MS / 2;
    private static final long PASS_PAUSE_NS = 5 * Scheduler.MS;

    private final Scheduler scheduler;
    private final LoadGauge load;
    private final WaveGauge waves;
    private final WavePause mending;
    private final WavePause chores;

    public Pacer(Scheduler scheduler, LoadGauge load, WaveGauge waves) {
        this.scheduler = scheduler;
        this.load = load;
        this.waves = waves;
        mending = WavePause.untilTheStormEnds(waves);
        chores = WavePause.untilAllIsCalm(waves);
    }

    /**
     * 1 on a calm node. It is steep, so that work settles at a short queue whatever the machine can do. It is steeper
     * still in a storm, where the work's turn should take only what clients leave idle. Mending is exempt from that.
     */
    public double slowdown() {
        return slowdown(waves.stormLeftNs() > 0 ? 4 : 2);
    }

    private double slowdown(int power) {
        return Math.max(1, Math.min(Math.pow(load.lateNs() / CALM_NS, power), MOST_SLOWDOWN));
    }

    /** How long the task, or the search for it, must now wait for waves of failovers to pass. */
    public long waitForWavesNs(RepairTask task) {
        return switch (task) {
            case MEND_NO_SLACK, MEND_TWO, MEND_ONE, MEND_IN_DOUBT -> 0;
            case DRAIN, HAND_OVER, FOLLOW_UP, RENEW -> mending.leftNs();
            case LOOK_UP, ABANDONED, FOLLOW, REBALANCE, RETIRE, SCRUB, RESTORE_SHORTCUTS -> chores.leftNs();
        };
    }

    /** Runs the next piece of some long work, after the pause that it costs at this load, or the least pause. */
    public void pause(long leastNs, long costNs, Runnable next) {
        after(Math.max(leastNs, (long) (costNs * slowdown())), next);
    }

    /** The same for a search that may find cells that lack members. */
    public void pauseBriefly(long leastNs, long costNs, Runnable next) {
        after(Math.max(leastNs, (long) (costNs * Math.min(slowdown(), MOST_SLOWDOWN_IF_SHORT))), next);
    }

    /** For a pass that nobody waits for, but that helps in a storm. It takes about a tenth of a calm loop. */
    public PassPace inBackground() {
        return slice -> pauseBriefly(PASS_PAUSE_NS, PASS_SLICE_COST_NS, () -> slice.accept(PASS_SLICE_ROWS));
    }

    /** Runs a chore now, or well after the storm. */
    public void whenCalm(Runnable chore) {
        chores.then(chore);
    }

    /** A timer that also feeds the gauge, which is thus freshest while there is work to pace. */
    Scheduler.Timer after(long delayNs, Runnable task) {
        long dueNs = scheduler.nowNs() + delayNs;
        return scheduler.after(delayNs, () -> {
            load.sample(scheduler.nowNs() - dueNs);
            task.run();
        });
    }

    /**
     * The pause that pays for a group of cells. It comes before them, so that a node's first group is paced too. No load
     * slows a cell at risk.
     */
    long pauseNs(RepairTask task, int cells) {
        double slowdown = task.atRisk() ? 1 : task.urgent() ? slowdown(2) : slowdown();
        return (long) (cells * CELL_NS / task.weight() * slowdown);
    }

    static long spreadNs(RepairTask task) {
        double share = Math.min(1, RepairTask.MEND_ONE.weight() / task.weight());
        return task.changesSeats() ? (long) (SPREAD_NS * share) : 0;
    }
}
