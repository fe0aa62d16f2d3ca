package dev.tidepool.rpc;

import dev.tidepool.env.Scheduler;

/**
 * Whether a node is leaving its cores to a refill. Linux shares them alike among all threads that want one, so a wiped node
 * gets more only if the others want less. See journal/wipes-in-a-row.md.
 */
public final class RightOfWay {
    /** It bridges the gaps between a wiped node's requests, and the start of the next node in a row of wipes. */
    public static final long LASTS_NS = 2 * Scheduler.SECOND;

    /** Ordinary requests are gathered for this long, which is well short of the time after which a caller repeats one. */
    static final long GATHER_NS = 100 * Scheduler.MS;

    private final Scheduler scheduler;
    private long untilNs;
    private long pressingUntilNs;

    public RightOfWay(Scheduler scheduler) {
        this.scheduler = scheduler;
        untilNs = pressingUntilNs = scheduler.nowNs();
    }

    public void give() {
        untilNs = scheduler.nowNs() + LASTS_NS;
    }

    /** Cells are running out of slack, so callers are also told to hold their ordinary requests back. */
    public void press() {
        pressingUntilNs = scheduler.nowNs() + LASTS_NS / 2;
    }

    /** How much of an ordinary request's wait is not reported, since its caller would take it for overload. */
    long unreportedNs() {
        return isGiven() && pressingUntilNs - scheduler.nowNs() <= 0 ? 2 * GATHER_NS : 0;
    }

    public boolean isGiven() {
        return untilNs - scheduler.nowNs() > 0;
    }
}
