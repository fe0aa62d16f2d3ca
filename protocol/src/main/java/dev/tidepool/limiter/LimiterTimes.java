package dev.tidepool.limiter;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** How a client tells a burst from a flood, and how long it holds its rounds back. */
final class LimiterTimes {
    /** A flood also loses requests, and makes them wait for sockets and cores, which no node reports. */
    static final long UNREPORTED_NS = 3 * SECOND;

    /** While rounds are held, the line is looked over this often. */
    static final long REVIEW_EVERY_NS = 100 * MS;

    /** Rounds that stop coming within this are a burst. */
    static final long SHORT_BURST_NS = 3 * SECOND;

    /** A round that has less time left than this, and than it has waited, lets newer ones pass. */
    static final long TIME_TO_SERVE_NS = 2 * SECOND;

    /** Whether a backlog shrinks is judged over this time. The third look then misses a burst of two seconds that came late. */
    static final long TREND_OVER_NS = 1_100 * MS;

    /** In a flood, a round that has been held this long is refused. */
    static final long MAX_HOLD_NS = 700 * MS;

    /** A flood is over when nothing has been held for this long. */
    static final long FLOOD_GAP_NS = SECOND;

    /** The least hint that a caller gets in a flood. */
    static final long LEAST_HINT_NS = 250 * MS;

    /** The queue delay at which each caller has one round under way. */
    static final long ONE_AT_A_TIME_NS = 25 * MS;

    private LimiterTimes() {}
}
