package dev.tidepool.leader;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Congestion;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import java.util.List;

/**
 * Keeps a leader from beginning more than its members can finish. Work that is begun waits in sockets and for disks, where
 * nothing can pass it, and its timers then multiply it. See journal/the-collapse.md.
 */
final class Intake {
    /** Well above a wave's rounds on cores that keep up. */
    private static final long LATE_NS = 150 * Scheduler.MS;

    /** Well below the life of a round's answers. */
    private static final long LATE_FOR_FAILOVERS_NS = 400 * Scheduler.MS;

    /** So few requests are no cause of their wait. */
    private static final int FEW = 64;

    /** Only answers hold new work back, and each for this long. So cells with no quorum hold up no others. */
    private static final long HOLD_NS = 30 * Scheduler.MS;

    /** While cells are mended on full cores, a late round holds ordinary work for so many times its length, up to a limit. */
    private static final int HOLDS_FOR_MENDING = 16;

    private static final long LONGEST_HOLD_FOR_MENDING_NS = 5 * Scheduler.SECOND;

    private static final int ANSWERS_REMEMBERED = 16;

    private final Scheduler scheduler;
    private final Congestion congestion;
    private final Dispatcher dispatcher;
    private final Gauge all;
    private final Gauge failovers;
    private long heldForMendingUntilNs;

    /** How long some requests have lately taken, and whether that holds new ones back. */
    private final class Gauge {
        private final long lateNs;
        long usualNs;
        long heldUntilNs = scheduler.nowNs();

        Gauge(long lateNs) {
            this.lateNs = lateNs;
        }

        /** Only work that came after the last hold begins the next. So a slow disk or a long way takes in all that waits. */
        void answered(long startNs, int cellsAtWork) {
            long nowNs = scheduler.nowNs();
            usualNs += (Math.min(nowNs - startNs, Scheduler.SECOND) - usualNs) / ANSWERS_REMEMBERED;
            boolean holds = heldUntilNs - nowNs > 0;
            if (holds || (startNs - heldUntilNs >= 0 && nowNs - startNs > lateNs)) {
                boolean goesOn = usualNs > lateNs && cellsAtWork > FEW;
                heldUntilNs = goesOn ? nowNs + HOLD_NS : holds ? nowNs : heldUntilNs;
            }
        }
    }

    Intake(Rpc rpc, Dispatcher dispatcher) {
        this.scheduler = rpc.scheduler();
        this.congestion = rpc.congestion();
        this.dispatcher = dispatcher;
        heldForMendingUntilNs = scheduler.nowNs();
        all = new Gauge(LATE_NS);
        failovers = new Gauge(LATE_FOR_FAILOVERS_NS);
    }

    /** A request that waited for no other of its cell has been answered by a round, and so many cells still have work. */
    void answered(long startNs, boolean isFailover, int cellsAtWork) {
        all.answered(startNs, cellsAtWork);
        if (isFailover) {
            failovers.answered(startNs, cellsAtWork);
        }
        long tookNs = scheduler.nowNs() - startNs;
        if (tookNs > LATE_NS && startNs - heldForMendingUntilNs >= 0 && dispatcher.mendsOnFullCores()) {
            heldForMendingUntilNs =
                    scheduler.nowNs() + Math.min(HOLDS_FOR_MENDING * tookNs, LONGEST_HOLD_FOR_MENDING_NS);
        }
        dispatcher.holdNewWork(
                failovers.heldUntilNs,
                heldForMendingUntilNs - all.heldUntilNs > 0 ? heldForMendingUntilNs : all.heldUntilNs);
    }

    /** Whether a member's silence of this length is more likely a loss than the wait that all rounds have. */
    boolean isOverdue(long silenceNs, List<Integer> members) {
        return silenceNs > 2 * all.usualNs
                || !(dispatcher.isBusy()
                        || dispatcher.mendsOnFullCores()
                        || members.stream().anyMatch(congestion::isSwamped));
    }
}
