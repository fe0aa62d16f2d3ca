package dev.tidepool.caller;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** When a caller asks again, and when it turns to another member. */
final class CallerTimes {
    /** For this long, an answer shows that its caller can hear, and its stamp is good for the next write. */
    static final long LATELY_NS = 250 * MS;

    /** The least silence after which a leader is doubted. It is well above a slow sync. */
    static final long LEAST_SILENCE_NS = 40 * MS;

    /** A silence this long is doubted, even if it may be a queue. */
    static final long PATIENCE_NS = 250 * MS;

    /** A member's word that it is busy holds for this long. */
    static final long BUSY_NS = 2 * SECOND;

    /** A busy node naps for up to 8 ms, so its pong may be this much later than another's. */
    static final long LEAST_GRACE_NS = 10 * MS;

    /** How long the first leader may work on a promote, beyond ten round trips. Each later one has twice as long. */
    static final long FIRST_TURN_NS = 500 * MS;

    /** It bounds the time that is lost when one member regains a quorum. Measured waits are added. */
    static final long LONGEST_TURN_NS = 4 * SECOND;

    /** A queue that no other member shares explains no longer a wait than this. It may be a stall that is over. */
    static final long LONE_QUEUE_NS = 250 * MS;

    /** The longest pause of ordinary work that has heard no member. It is lost when a cut heals. */
    static final long LONGEST_DARK_NS = 1_200 * MS;

    /** Under loss an answer's time includes the caller's own pauses, which follow it. Queues and distance are added apart. */
    static final long LONGEST_USUAL_NS = 250 * MS;

    /** A member that was left is passed over for this long, and for as long again after each ping that it is slow to answer. */
    static final long SHUN_NS = 5 * SECOND;

    /** The catalog is asked about one cell no more often, and ever less often while that stays lost. */
    static final long LOCATE_INTERVAL_NS = SECOND / 2;

    private CallerTimes() {}
}
