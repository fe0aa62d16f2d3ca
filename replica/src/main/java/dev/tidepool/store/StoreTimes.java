package dev.tidepool.store;

import static dev.tidepool.env.Scheduler.MS;

/** When the log syncs unasked, and the pace of its housekeeping. */
final class StoreTimes {
    /** A change that nobody waits for is synced after this long. */
    static final long LAZY_SYNC_NS = 100 * MS;

    /** A disk that has refused a write is tried again this often. */
    static final long MEND_EVERY_NS = 500 * MS;

    /** The log is quiet, and housekeeping may use the disk freely, after this long without a change. */
    static final long QUIET_NS = 250 * MS;

    /** Between the steps of a checkpoint, and of a spare segment while the log is quiet. */
    static final long STEP_EVERY_NS = 20 * MS;

    /** Between the steps of a spare segment while the log is busy. */
    static final long BUSY_STEP_EVERY_NS = 100 * MS;

    private StoreTimes() {}
}
