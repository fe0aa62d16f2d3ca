package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;

/**
 * How many swaps a node may have under way: as many as do not make them queue. They share every queue with clients, and
 * show it long before any node refuses work. Slowness alone is no sign, as a far zone or an uneven disk causes it too.
 */
final class SwapWindow {
    /** Keeps the rate up with syncs of 30 ms. */
    private static final int MOST = 256;

    /** The less slack a cell has, the less its repair yields. */
    private static final int LEAST = 4;

    private static final int LEAST_IF_TWO_ARE_MISSING = 8;
    private static final int LEAST_IF_ENDANGERED = 32;

    /** Those are for so many nodes, and shared by more. Swaps then have few members in common, and share no packets. */
    static final int FEW_NODES = 32;

    /** A swap is slow if it took this much more than twice the fastest. That is about 25 ms at each step. */
    private static final long QUEUEING_NS = 75 * Scheduler.MS;

    /** The fastest swap is remembered for one to two times this, so that a slower disk soon counts as normal. */
    private static final long PERIOD_NS = 10 * Scheduler.SECOND;

    /** An idle loop runs its timers up to 1 ms late. One that is busy, or short of a core, runs them later. */
    static final long BUSY_LOOP_NS = 2 * Scheduler.MS;

    /** Much later, and the node would miss heartbeats. Cells that need all seven members are then worse off. */
    private static final long SWAMPED_LOOP_NS = 50 * Scheduler.MS;

    private static final int TICKS_AVERAGED = 16;
    private static final double SHRINKAGE = 0.5;

    private final Scheduler scheduler;
    private double share = 1;
    private double size = LEAST;
    private long loopLateNs;
    private long periodFromNs;
    private long fastestNs = Long.MAX_VALUE;
    private long fastestBeforeNs = Long.MAX_VALUE;

    SwapWindow(Scheduler scheduler) {
        this.scheduler = scheduler;
        periodFromNs = scheduler.nowNs();
    }

    void shareWith(int nodes) {
        share = Math.min(1, (double) FEW_NODES / nodes);
    }

    boolean swamped() {
        return loopLateNs >= SWAMPED_LOOP_NS;
    }

    int sizeFor(Chore chore) {
        int least = chore.endangered()
                ? LEAST_IF_ENDANGERED
                : chore == Chore.MEND_TWO || chore == Chore.MEND_TWO_AGAIN ? LEAST_IF_TWO_ARE_MISSING : LEAST;
        return (int) Math.max(floor(least), size);
    }

    void timerWasLate(long lateNs) {
        loopLateNs += (lateNs - loopLateNs) / TICKS_AVERAGED;
    }

    /** A node refused some of this work as too much. */
    void refused() {
        size = Math.max(floor(LEAST), size / 2);
    }

    /** Only swaps that all answered count. One that met a cut says nothing about load. */
    void swapTook(long tookNs, boolean aMemberHasAQueue) {
        long ageNs = scheduler.nowNs() - periodFromNs;
        if (ageNs >= PERIOD_NS) {
            boolean idled = ageNs >= 2 * PERIOD_NS;
            size = idled ? floor(LEAST) : size;
            fastestBeforeNs = idled ? Long.MAX_VALUE : fastestNs;
            fastestNs = Long.MAX_VALUE;
            periodFromNs = scheduler.nowNs();
        }
        fastestNs = Math.min(fastestNs, tookNs);
        boolean slow = tookNs > 2 * Math.min(fastestNs, fastestBeforeNs) + QUEUEING_NS;
        boolean queued = aMemberHasAQueue || (slow && loopLateNs >= BUSY_LOOP_NS);
        size = Math.max(floor(LEAST), Math.min(MOST, queued ? size - SHRINKAGE : size + 1));
    }

    private double floor(int least) {
        return Math.max(1, least * share);
    }
}
