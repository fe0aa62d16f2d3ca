package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;

/** Whether the cluster is in a storm of failovers, judged by this node's share of them. */
final class Storm {
    /** Failover requests in one window over all nodes: about 400 promotes a second. The nodes outside a dead
     * rack's zone get far less than their share, and must still see its storm. */
    private static final int REQUESTS = 1_000;

    /** In a large cluster, so that one promote is not taken for a storm. */
    private static final int MIN_SHARE = 5;

    private static final long WINDOW_NS = 250 * Scheduler.MS;
    private static final long TAIL_NS = Scheduler.SECOND;

    private final Scheduler scheduler;
    private long windowStartNs;
    private int failoversInWindow;
    private long fromNs;
    private long untilNs;
    private boolean seen;

    Storm(Scheduler scheduler) {
        this.scheduler = scheduler;
        windowStartNs = fromNs = untilNs = scheduler.nowNs();
    }

    void sawFailover(int nodes) {
        long nowNs = scheduler.nowNs();
        if (nowNs - windowStartNs > WINDOW_NS) {
            windowStartNs = nowNs;
            failoversInWindow = 0;
        }
        if (++failoversInWindow >= Math.max(MIN_SHARE, REQUESTS / nodes)) {
            fromNs = raging() ? fromNs : nowNs;
            untilNs = nowNs + TAIL_NS;
            seen = true;
        }
    }

    boolean raging() {
        return untilNs - scheduler.nowNs() > 0;
    }

    long ageNs() {
        return scheduler.nowNs() - fromNs;
    }

    /** How long ago the last one ended: 0 during one, and {@link Long#MAX_VALUE} if there has been none. */
    long calmForNs() {
        return seen ? Math.max(0, scheduler.nowNs() - untilNs) : Long.MAX_VALUE;
    }
}
