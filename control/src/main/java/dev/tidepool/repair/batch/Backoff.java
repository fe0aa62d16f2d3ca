package dev.tidepool.repair.batch;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import java.util.random.RandomGenerator;

/**
 * How long to wait for one node, and to leave it alone, going by how it has answered. The time that a batch takes
 * includes every queue at the node, even the one in its socket, of which the node itself knows nothing.
 */
final class Backoff {

    static final long LONGEST_NS = 8 * Scheduler.SECOND;

    /**
     * A node that answers in this time is left alone as long again. The pause grows with the square of the time, so
     * that a thousand drivers settle at a queue only a few times as long as ten would.
     */
    private static final double EVEN_NS = 20 * Scheduler.MS;

    /** One miss may be a lost packet. */
    private static final int MISSES_TO_GIVE_UP = 2;

    long lastTookNs;
    private long pauseNs;
    private long silentNs;
    private int misses;

    /** Returns the pause before the next batch. It goes by two answers, so that one stall costs little. */
    long answered(long tookNs, RandomGenerator random) {
        double meanNs = Math.min(tookNs * (lastTookNs / EVEN_NS), LONGEST_NS);
        lastTookNs = tookNs;
        forgetMisses();
        pauseNs = meanNs < EVEN_NS ? 0 : (long) (meanNs * random.nextDouble(0.5, 1));
        return pauseNs;
    }

    void missed(long waitedNs) {
        misses++;
        silentNs += waitedNs;
    }

    void forgetMisses() {
        misses = 0;
        silentNs = 0;
    }

    /** How long to wait for an answer. It grows with the silence, and so does the time between tries. */
    long patienceNs(RandomGenerator random) {
        long leastNs = Math.min(Timeouts.PROMPT_NS + 2 * lastTookNs + silentNs / 3, LONGEST_NS);
        return leastNs + random.nextLong(leastNs / 4);
    }

    boolean hasMissed() {
        return misses > 0;
    }

    boolean hasGivenUp() {
        return misses >= MISSES_TO_GIVE_UP;
    }

    boolean isSlow() {
        return hasMissed() || pauseNs >= Timeouts.PROMPT_NS;
    }
}
