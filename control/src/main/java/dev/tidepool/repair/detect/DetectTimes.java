package dev.tidepool.repair.detect;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** When a node takes in a change of the cluster, and how fast it then goes through its replicas. */
final class DetectTimes {

    /** Each change costs every node a new view, and a larger cluster has more changes. 2,800 take one in at most every 1.4 s. */
    static final long REST_NS_PER_NODE = MS / 2;

    /** What a slice is charged on a loaded node. */
    static final long SLICE_COST_NS = MS / 8;

    /** In a pass that is in no hurry, gives way to a crest, or also works out where each cell belongs. */
    static final long SLOW_SLICE_PAUSE_NS = 10 * MS;

    /** While a node has cells that need a swap, it looks this often whether each still has its task. */
    static final long REMINDER_NS = 30 * SECOND;

    /** Far longer than one party can know of a silent node before another does. */
    static final long PLACED_LATELY_NS = 30 * SECOND;

    /** For each driver ahead. Among late nodes it is longer, unless the cell is pressing. A dying cell's first is half. */
    static final long STAND_IN_TURN_NS = 2 * SECOND;

    /** A member looks this often whether the cells that others should repair are still short. */
    static final long STAND_IN_CHECK_NS = SECOND / 2;

    private DetectTimes() {}
}
