package dev.tidepool.driver;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.RpcTimes;
import org.jspecify.annotations.Nullable;

/**
 * Tells a call that has spared some members when a missing reply is late. It judges by the replies that have come, so it
 * is quick in a calm cluster and patient in a wave. Before the first reply nothing is late, since the members that were
 * spared are too few by themselves. See journal/ask-four.md.
 */
final class Stragglers {
    /** A reply is late this many times the slowest after the latest one, or once its member must be swamped. */
    private static final int MARGIN = 4;

    private final Scheduler scheduler;
    private final boolean forFailover;
    private final Runnable onLate;
    private Scheduler.@Nullable Timer timer;
    private long slowestNs;
    private long lateAtNs;
    private int times = 1;
    private boolean stopped;

    /** @param knownNs how long a reply may take, by the phase before */
    Stragglers(Scheduler scheduler, boolean forFailover, long knownNs, Runnable onLate) {
        this.forFailover = forFailover;
        this.scheduler = scheduler;
        this.slowestNs = knownNs;
        this.onLate = onLate;
    }

    void heardAfter(long tookNs) {
        slowestNs = Math.max(slowestNs, tookNs);
        waitAgain(times);
    }

    /** From now on, allows so many times the usual wait. */
    void waitAgain(int factor) {
        times = factor;
        long waitNs = times * (isHasty() ? slowestNs : Math.min(MARGIN * slowestNs, RpcTimes.SWAMPED_QUEUE_NS));
        lateAtNs = scheduler.nowNs() + waitNs;
        if (timer == null && !stopped) {
            timer = scheduler.after(waitNs, this::look);
        }
    }

    /** Until the missing replies are late, or 0. */
    long leftNs() {
        return timer == null || stopped ? 0 : Math.max(0, lateAtNs - scheduler.nowNs());
    }

    /** Whether a reply is late with no margin, and then brings in all the spared. A repeat is never hasty. */
    boolean isHasty() {
        return forFailover && times == 1 && slowestNs < DriverTimes.CALM_REPLY_NS;
    }

    void stop() {
        stopped = true;
        if (timer != null) {
            timer.cancel();
        }
    }

    private void look() {
        long earlyNs = lateAtNs - scheduler.nowNs();
        timer = earlyNs > 0 ? scheduler.after(earlyNs, this::look) : null;
        if (timer == null) {
            onLate.run();
        }
    }
}
