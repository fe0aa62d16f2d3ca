package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.rpc.RpcTimes;

/** When a proposer resends, gives way to a rival, and doubts what it knows. */
public final class DriverTimes {
    /** The least time that a phase allows for replies that are still on their way. */
    static final long LEAST_GRACE_NS = 2 * MS;

    /** A large request holds up all that is behind it in a swamped member's socket, so repair does not soon repeat it. */
    static final long BULK_QUIET_NS = SECOND;

    /** How long a phase that nobody has answered waits before it is sent again, unless an earlier phase was quicker. */
    static final long RESEND_SILENCE_NS = 250 * MS;

    /** Replies this quick have met no wave, so more requests hold nobody up. */
    static final long CALM_REPLY_NS = RpcTimes.NOTICEABLE_QUEUE_NS / 2;

    /** Less than it takes to restore a member's disk and start its node, after which what it said may no longer hold. */
    public static final long FIRST_REPLY_LIFE_NS = SECOND;

    /** A reply's life doubles up to this, so that a slow link still makes a quorum. */
    static final long LONGEST_REPLY_LIFE_NS = 8 * SECOND;

    /** From its request. A carrier could drive any shorter limit up to this, by delay. It serves callers that are 4 s away. */
    public static final long CARRIED_REPLY_LIFE_NS = 10 * SECOND;

    /** A wait of this long is worth one round in a ballot. */
    static final long NS_PER_ROUND = MS;

    /** Time for a near promote to finish the slot it found open and then its own. */
    static final long GIVE_WAY_NS = 20 * MS;

    /** The longest that writers wait for a promote that has died. */
    static final long MAX_GIVE_WAY_NS = 5 * SECOND;

    /** Waits that grow with the time that a phase took count it as this long at most. */
    public static final long MAX_PHASE_NS = 100 * MS;

    /** The longest turn that a writer gives a rival. */
    static final long MAX_TURN_NS = SECOND;

    /** Far above the wall clock's grain. A false alarm costs one round trip. */
    static final long CLOCK_JUMP_NS = 50 * MS;

    /** Longer than a storm. A decision is held for one to two times this, and at most one for each cell. */
    static final long HOLD_DECISION_NS = 12 * SECOND;

    /** The locator is asked about one cell no more often. */
    static final long LOCATE_INTERVAL_NS = SECOND / 2;

    private DriverTimes() {}
}
