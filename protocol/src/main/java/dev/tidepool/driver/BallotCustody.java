package dev.tidepool.driver;

import dev.tidepool.env.Scheduler;

/**
 * Whether a ballot is still this process's alone. After a jump of the wall clock it may be a resumed copy of a process
 * that has given the ballot another value.
 */
public final class BallotCustody {
    /** Far above the wall clock's grain. A false alarm costs one round trip. */
    private static final long CLOCK_JUMP_NS = 50 * Scheduler.MS;

    /** Covers the attach that follows a failover at once. Later, repair may well have taken the slot. */
    private static final long KEEP_NS = 10 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private long wallOffsetNs;

    public BallotCustody(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void ballotDrawn() {
        wallOffsetNs = scheduler.wallOffsetNs();
    }

    public boolean isUnbroken() {
        return !clockJumpedSince(wallOffsetNs);
    }

    void keepFor(Route route, long slot) {
        route.keep(new Route.KeptBallot(slot, scheduler.nowNs(), wallOffsetNs));
    }

    /** Uses up the route's kept ballot, and returns whether it may carry a value. */
    boolean takeKept(Route route) {
        Route.KeptBallot kept = route.takeKeptBallot();
        if (kept == null || !isUsable(kept)) {
            return false;
        }
        wallOffsetNs = kept.wallOffsetNs();
        return true;
    }

    boolean isUsable(Route.KeptBallot kept) {
        return scheduler.nowNs() - kept.sinceNs() <= KEEP_NS && !clockJumpedSince(kept.wallOffsetNs());
    }

    private boolean clockJumpedSince(long earlierOffsetNs) {
        return Math.abs(scheduler.wallOffsetNs() - earlierOffsetNs) > CLOCK_JUMP_NS;
    }
}
