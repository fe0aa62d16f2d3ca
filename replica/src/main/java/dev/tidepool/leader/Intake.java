package dev.tidepool.leader;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Dispatcher;

/**
 * Keeps a leader from beginning more than its members can finish. Work that is begun waits in sockets and for disks, where
 * nothing can pass it, and its timers then multiply it. See journal/the-collapse.md.
 */
final class Intake {
    /** Well above a wave's rounds on cores that keep up, and well below the life of a round's answers. */
    private static final long LATE_NS = 150 * Scheduler.MS;

    /** So few requests are no cause of their wait. */
    private static final int FEW = 64;

    /** Only answers hold new work back, and each for this long. So cells with no quorum hold up no others. */
    private static final long HOLD_NS = 30 * Scheduler.MS;

    private static final int ANSWERS_REMEMBERED = 16;

    private final Dispatcher dispatcher;
    private long usualNs;
    private long ofFailoversNs;
    private long failoverEndedNs;

    Intake(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** A request that waited for no other of its cell has been answered by a round, and so many cells still have work. */
    void answered(long tookNs, boolean failover, long nowNs, int cellsAtWork) {
        if (failover) {
            ofFailoversNs += (Math.min(tookNs, Scheduler.SECOND) - ofFailoversNs) / ANSWERS_REMEMBERED;
            failoverEndedNs = nowNs;
        }
        usualNs += (Math.min(tookNs, Scheduler.SECOND) - usualNs) / ANSWERS_REMEMBERED;
        if (usualNs > LATE_NS && cellsAtWork > FEW) {
            dispatcher.holdNewWork(HOLD_NS, ofFailoversNs > LATE_NS && nowNs - failoverEndedNs < HOLD_NS);
        } else {
            dispatcher.releaseNewWork();
        }
    }

    /** Whether a member's silence of this length is more likely a loss than the wait that all rounds have. */
    boolean isOverdue(long silenceNs) {
        return !dispatcher.isBusy() || silenceNs > 2 * usualNs;
    }
}
