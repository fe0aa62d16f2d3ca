package dev.tidepool.health;

import dev.tidepool.env.Scheduler;

/**
 * Notices a loop that has been short of a core for seconds. Even the least repair that every node does at once can
 * then be enough to make all of it time out.
 */
final class Starvation {
    /** An idle loop runs its timers up to 1 ms late. This late, work already queues for the cores. */
    private static final long BUSY_NS = 4 * Scheduler.MS;

    /** Much later, and the node would miss heartbeats. */
    private static final long STARVED_NS = 50 * Scheduler.MS;

    /** So that one pause, however long, is not taken for a lack of CPU. */
    private static final long MOST_COUNTED_NS = 250 * Scheduler.MS;

    private static final int TICKS_AVERAGED = 8;

    /** A swap waits for a core about this often, so a rest is about as long as a swap. */
    private static final int RESTS_PER_WAIT = 10;

    private long lateNs;

    void sample(long tickLateNs) {
        lateNs += (Math.min(tickLateNs, MOST_COUNTED_NS) - lateNs) / TICKS_AVERAGED;
    }

    boolean busy() {
        return lateNs >= BUSY_NS;
    }

    /** How long to leave between pieces of background work: 0, or from 0.5 to 2.5 s. */
    long restNs() {
        return lateNs < STARVED_NS ? 0 : RESTS_PER_WAIT * lateNs;
    }
}
