package dev.tidepool.catalog;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** How soon the catalog is told of cells that have moved, and how soon it writes that down. */
public final class MoveTimes {

    /** Moves that are spread over all shards then make 250 writes a second, and not one for each move. */
    static final long GATHER_NS_PER_SHARD = 4 * MS;

    /** The longest that a driver, or a shard's member, holds moves back to gather more. */
    public static final long MOST_GATHER_NS = 20 * SECOND;

    /** Enough for an idle member to write. The wait never grows: a drain waits on it, and moving shards drop moves. */
    static final long AWAIT_WRITE_NS = 200 * MS;

    /** A move that no member has confirmed by then goes back to its driver. */
    static final long GIVE_UP_NS = 120 * SECOND;

    private MoveTimes() {}
}
