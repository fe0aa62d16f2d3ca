package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;

/** Whether the cluster is in a storm of failovers, judged by this node's share of them. */
final class Storm {
    /** Failover requests in one window over all nodes: about 400 promotes a second. */
    private static final int REQUESTS = 1_000;

    /** About 1,000. No more, as nodes outside a dead rack's zone get a quarter of their share, and must see it too. */
    private static final int REQUESTS_IF_HEAVY = 2_500;

    /** In a large cluster, so that one promote is not taken for a storm. */
    private static final int MIN_SHARE = 5;

    private static final long WINDOW_NS = 250 * Scheduler.MS;
    private static final long TAIL_NS = Scheduler.SECOND;

    private final Scheduler scheduler;
    private long windowStartNs;
    private int failoversInWindow;
    private long fromNs;
    private long untilNs;
    private boolean heavy;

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
            heavy = heavy() || failoversInWindow >= Math.max(MIN_SHARE, REQUESTS_IF_HEAVY / nodes);
            fromNs = raging() ? fromNs : nowNs;
            untilNs = nowNs + TAIL_NS;
        }
    }

    boolean raging() {
        return untilNs - scheduler.nowNs() > 0;
    }

    /** A storm that was heavy for one window stays so until it ends. */
    boolean heavy() {
        return heavy && raging();
    }

    boolean light() {
        return !heavy && raging();
    }

    long ageNs() {
        return scheduler.nowNs() - fromNs;
    }

    /** How long ago the last one ended: 0 during one, and {@link Long#MAX_VALUE} unless it was heavy. */
    long calmForNs() {
        return raging() ? 0 : heavy ? scheduler.nowNs() - untilNs : Long.MAX_VALUE;
    }
}
