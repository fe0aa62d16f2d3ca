package dev.tidepool.repair.schedule;

import dev.tidepool.env.Scheduler;
import dev.tidepool.health.LoadGauge;
import java.util.function.LongSupplier;

/** Sets the pace of all of a node's background work from its load. See journal/cheap-repair.md. */
public final class Pacer {
    /** An idle loop sleeps in whole milliseconds, so its timers run about this late. */
    private static final double CALM_NS = Scheduler.MS / 2.0;

    /** No load stops repair for good. */
    private static final double MOST_SLOWDOWN = 1_000;

    /** For cells that lack two members or more. The load may be a neighbour's, and a lost cell is worse than a queue. */
    private static final double MOST_SLOWDOWN_IF_AT_RISK = 100;

    /** Requests. A storm brings ten times as many to the nodes nearest the dead rack. */
    private static final double CALM_FAILOVERS_PER_SECOND = 500;

    private static final long SAMPLE_NS = 200 * Scheduler.MS;

    /** The pause for each cell, at a weight of 1 on a calm node. */
    private static final double CELL_NS = 2.0 * Scheduler.MS;

    /**
     * All nodes hear of a change at once, and would all start at once, before any gauge has moved. So even a short
     * backlog is spread over this time, which is about what it takes to find a death. Cells that lack more than one
     * member get less, by their weight.
     */
    private static final double SPREAD_NS = 1.5 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private final LoadGauge load;
    private final LongSupplier failoversHeard;
    private long sampledAtNs;
    private long heardAtSample;
    private double failoversPerSecond;

    public Pacer(Scheduler scheduler, LoadGauge load, LongSupplier failoversHeard) {
        this.failoversHeard = failoversHeard;
        this.scheduler = scheduler;
        this.load = load;
    }

    /** 1 on a calm node. It is steep, so that work settles at a short queue whatever the machine can do. */
    public double slowdown() {
        double excess = load.lateNs() / CALM_NS;
        return Math.max(1, Math.min(excess * excess, MOST_SLOWDOWN));
    }

    /** Runs the next piece of some long work, after the pause that it costs at this load, or the least pause. */
    public void pause(long leastNs, long costNs, Runnable next) {
        after(Math.max(leastNs, (long) (costNs * slowdown())), next);
    }

    /** A timer that also feeds the gauge, which is thus freshest while there is work to pace. */
    Scheduler.Timer after(long delayNs, Runnable task) {
        long dueNs = scheduler.nowNs() + delayNs;
        return scheduler.after(delayNs, () -> {
            load.sample(scheduler.nowNs() - dueNs);
            task.run();
        });
    }

    /** The pause that pays for a wave. It comes before the wave, so that a node's first wave is paced too. */
    long pauseNs(RepairTask task, int cells) {
        double slowdown = task.weight() > RepairTask.MEND_ONE.weight()
                ? Math.min(slowdown(), MOST_SLOWDOWN_IF_AT_RISK)
                : Math.max(slowdown(), slowdownForFailovers());
        return (long) (cells * CELL_NS / task.weight() * slowdown);
    }

    /** A failover is delayed by each wave that it meets, on the disk too, long before any timer runs late. */
    private double slowdownForFailovers() {
        long ageNs = scheduler.nowNs() - sampledAtNs;
        if (ageNs >= SAMPLE_NS) {
            long heard = failoversHeard.getAsLong();
            failoversPerSecond = (double) (heard - heardAtSample) * Scheduler.SECOND / ageNs;
            heardAtSample = heard;
            sampledAtNs += ageNs;
        }
        double excess = failoversPerSecond / CALM_FAILOVERS_PER_SECOND;
        return Math.min(excess * excess, MOST_SLOWDOWN);
    }

    static long spreadNs(RepairTask task) {
        double share = Math.min(1, RepairTask.MEND_ONE.weight() / task.weight());
        return task.changesSeats() ? (long) (SPREAD_NS * share) : 0;
    }
}
