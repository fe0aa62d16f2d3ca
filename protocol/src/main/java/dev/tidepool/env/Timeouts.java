package dev.tidepool.env;

/** How long work that is off the path of a failover waits for the answer to one question. */
public final class Timeouts {
    /** For an asker that can turn to another node, or will soon ask again. */
    public static final long SHORT_NS = Scheduler.SECOND;

    /** Several resends, and still short for someone at a terminal. */
    public static final long USUAL_NS = 2 * Scheduler.SECOND;

    /** For an answer that takes a sync, a round of a cell or a pass over a node's rows. */
    public static final long SLOW_NS = 5 * Scheduler.SECOND;

    /** For an answer that an operator's command cannot do without. */
    public static final long PATIENT_NS = 10 * Scheduler.SECOND;

    private Timeouts() {}
}
