package dev.tidepool.env;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** The pauses that several packages make for the same reason. A package with many of its own has a class such as {@code RpcTimes}. */
public final class Pauses {
    /** Between the slices of a pass that somebody waits for, so that requests get their turn on the loop. */
    public static final long SLICE_NS = MS;

    /** Between the slices of a pass that nobody waits for. */
    public static final long BACKGROUND_SLICE_NS = 5 * MS;

    /** Between looks at this process's own state, while somebody waits for it to change. */
    public static final long POLL_NS = 50 * MS;

    /** Between such looks while nobody waits. */
    public static final long BACKGROUND_POLL_NS = 250 * MS;

    /** Before a question is put again whose answer did not help. */
    public static final long ASK_AGAIN_NS = 100 * MS;

    /** Before a chore that failed is tried again, if nobody waits for it. */
    public static final long CHORE_RETRY_NS = 5 * SECOND;

    /** After the first change of a burst, so that one message or pass serves them all. */
    public static final long GATHER_NS = 50 * MS;

    /** The same, for changes that trickle in and are in no hurry. */
    public static final long BACKGROUND_GATHER_NS = SECOND;

    /** Before a machine that failed to take a copy or a seat is chosen for another. */
    public static final long SHUN_NS = 30 * SECOND;

    /** Between reports or log lines about the same trouble. */
    public static final long REPORT_AGAIN_NS = 60 * SECOND;

    private Pauses() {}
}
