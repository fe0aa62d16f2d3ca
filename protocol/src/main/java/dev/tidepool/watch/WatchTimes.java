package dev.tidepool.watch;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.env.Pauses;

/** The lease of a subscription, and when a watcher reads for itself. */
final class WatchTimes {
    /** A node drops a subscription that has not been renewed for this long. */
    static final long LEASE_NS = 60 * SECOND;

    /** Two renewals can be lost. A renewal also brings any news whose notices were. */
    static final long RENEW_NS = LEASE_NS / 3;

    /** A follower looks this often for feeds that are due for renewal. */
    static final long FEED_TICK_NS = LEASE_NS / 12;

    /** A feed is asked ten times before it counts as silent. */
    static final long FEED_RESEND_NS = FEED_TICK_NS / 10;

    /** Only a list finds a cell with no member near the server. */
    static final long LIST_AGAIN_NS = 60 * LEASE_NS;

    /** A follower's first pause before it tries again. */
    static final long FOLLOWER_PAUSE_NS = 50 * MS;

    /** The pause that follows three seconds without an answer. */
    static final long SILENT_PAUSE_NS = 32 * Pauses.ASK_AGAIN_NS;

    /** Votes that make no majority in this time may never, or their notices may be lost. A sooner read would add to a storm. */
    static final long VOTES_PATIENCE_NS = 250 * MS;

    /** The longest that a subscription waits for those of other new watches. */
    static final long GATHER_NS = SECOND;

    /** A node that has a crowd of new followers sends its hints unasked, when their turn has come. */
    static final long FEED_STARTING_NS = 2 * SECOND;

    /** After a watch's read has failed. */
    static final long READ_AGAIN_NS = 500 * MS;

    private WatchTimes() {}
}
