package dev.tidepool.env;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** How long to wait for the answer to one question. None decides what an answer is, only who is asked next and when. */
public final class Timeouts {
    /** Well above a slow sync. A node that takes longer is not waited for, where its answer can be had later. */
    public static final long PROMPT_NS = 300 * MS;

    /** For one step of several, while a caller waits and there is another way to go on. */
    public static final long BRIEF_NS = SECOND / 2;

    /** Five sends. A node that answers none of them counts as silent. */
    public static final long SILENT_NS = 800 * MS;

    /** For an asker that can turn to another node, or will soon ask again. */
    public static final long SHORT_NS = SECOND;

    /** Several resends, and still short for someone at a terminal. */
    public static final long USUAL_NS = 2 * SECOND;

    /** For a node that is known to be up, and may be busy. */
    public static final long BUSY_NS = 3 * SECOND;

    /** For an answer that takes a sync, a round of a cell or a pass over a node's rows. */
    public static final long SLOW_NS = 5 * SECOND;

    /** For an answer that the asker cannot do without. It is also the default for a client's request. */
    public static final long PATIENT_NS = 10 * SECOND;

    /** For an answer that is worth waiting out a storm or a repair for. */
    public static final long LONGEST_NS = 30 * SECOND;

    private Timeouts() {}
}
