package dev.tidepool.limiter;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** How a client tells a burst from a flood, and how long it holds its rounds back. */
final class LimiterTimes {
    /** A shorter silence is most likely a queue, and is waited out in the line. */
    static final long LONG_SILENCE_NS = 500 * MS;

    /** A flood also loses requests, and makes them wait for sockets and cores, which no node reports. */
    static final long UNREPORTED_NS = 3 * SECOND;

    /** While rounds are held, the line is looked over this often. */
    static final long REVIEW_EVERY_NS = 100 * MS;

    /** A backlog that clears within this is a burst, and all of it is served. */
    static final long SHORT_BURST_NS = 3 * SECOND;

    /** So is one that is shrinking fast enough to clear within this, which the usual timeout still allows. */
    static final long LONGEST_BURST_NS = 9 * SECOND;

    /** A backlog that takes less than this to serve is a queue, however long it stands. A retry would be served later. */
    static final long LONGEST_QUEUE_NS = SECOND;

    /** Windows keep the nodes' queues shorter than this, unless one round from each caller is already too much. */
    static final long CROWD_QUEUE_NS = 500 * MS;

    /** Whether a backlog shrinks is judged over this time. */
    static final long TREND_OVER_NS = SECOND;

    /** In a flood, a round that has been held this long is refused. */
    static final long MAX_HOLD_NS = 700 * MS;

    /** A flood is over when nothing has been held for this long. */
    static final long FLOOD_GAP_NS = SECOND;

    /** The least hint that a caller gets in a flood. */
    static final long LEAST_HINT_NS = 250 * MS;

    /** A round that took longer says nothing of the way's length. */
    static final long MAX_USUAL_ROUND_NS = 100 * MS;

    /** The queue delay at which each caller has one round under way. */
    static final long ONE_AT_A_TIME_NS = 25 * MS;

    private LimiterTimes() {}
}
