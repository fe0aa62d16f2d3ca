package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import dev.tidepool.topology.Site;
import org.jspecify.annotations.Nullable;

/** Whether the cluster is in a storm of failovers, judged by those that this node gets. */
final class Storm {
    /** Failover requests in one window over all nodes: about 400 promotes a second. */
    private static final int REQUESTS = 1_000;

    /** About 1,000. No more, as nodes outside a dead rack's zone get a quarter of their share, and must see it too. */
    private static final int REQUESTS_IF_HEAVY = 2_500;

    /** In a large cluster, so that one promote is not taken for a storm. */
    private static final int MIN_SHARE = 5;

    /** So many promotes in a row and in a second that leave out one rack's copies are no chance, even of 3 racks. */
    private static final int ONE_RACK_IN_A_ROW = 16;

    private static final long WINDOW_NS = 250 * Scheduler.MS;
    private static final long TAIL_NS = Scheduler.SECOND;

    /** Failovers that go on for longer are the ordinary load, and would otherwise hold up a drain for ever. */
    private static final long LONGEST_NS = 30 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private long windowStartNs;
    private int failoversInWindow;
    private long fromNs;
    private long untilNs;
    private long signsUntilNs;
    private boolean heavy;
    private @Nullable Site rack;
    private long rowFromNs;
    private int inARow;

    Storm(Scheduler scheduler) {
        this.scheduler = scheduler;
        windowStartNs = fromNs = untilNs = signsUntilNs = scheduler.nowNs();
    }

    void sawFailover(int nodes) {
        long nowNs = scheduler.nowNs();
        if (nowNs - windowStartNs > WINDOW_NS) {
            windowStartNs = nowNs;
            failoversInWindow = 0;
        }
        if (++failoversInWindow >= Math.max(MIN_SHARE, REQUESTS / nodes)) {
            rage(failoversInWindow >= Math.max(MIN_SHARE, REQUESTS_IF_HEAVY / nodes));
        }
    }

    /** The waits of a dead rack's volumes rank above repair, so its storm is heavy even when it is small. */
    void sawPromote(@Nullable Site rackLeftOut) {
        if (rackLeftOut == null || !rackLeftOut.equals(rack) || scheduler.nowNs() - rowFromNs > TAIL_NS) {
            rack = rackLeftOut;
            rowFromNs = scheduler.nowNs();
            inARow = 0;
        }
        if (++inARow == ONE_RACK_IN_A_ROW) {
            rack = null;
            rage(true);
        }
    }

    private void rage(boolean heavily) {
        long nowNs = scheduler.nowNs();
        boolean goesOn = signsUntilNs - nowNs > 0;
        heavy = heavily || (heavy && goesOn);
        fromNs = goesOn ? fromNs : nowNs;
        signsUntilNs = nowNs + TAIL_NS;
        untilNs = fromNs + Math.min(signsUntilNs - fromNs, LONGEST_NS);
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
