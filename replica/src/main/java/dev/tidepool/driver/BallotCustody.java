package dev.tidepool.driver;

import dev.tidepool.env.Scheduler;

/**
 * Whether a ballot is still this process's alone. After a jump of the wall clock it may be a resumed copy of a process
 * that has given the ballot another value.
 */
public final class BallotCustody {

    private final Scheduler scheduler;
    private long wallOffsetNs;

    public BallotCustody(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void ballotDrawn() {
        wallOffsetNs = scheduler.wallOffsetNs();
    }

    public boolean isUnbroken() {
        return Math.abs(scheduler.wallOffsetNs() - wallOffsetNs) <= DriverTimes.CLOCK_JUMP_NS;
    }
}
