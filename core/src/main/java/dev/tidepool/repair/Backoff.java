package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import java.util.random.RandomGenerator;

/**
 * Spaces swaps out while most of them go badly. A window cannot: in a large cluster, even one swap at a time from every
 * node can be too much. So the longest pause grows with the number of nodes.
 */
final class Backoff {
    private static final int MOST_DOUBLINGS = 7;
    /** Longer than a swap and the wait for its next try. What was learned before such a lull no longer holds. */
    private static final long MEMORY_NS = 10 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final long longestNsPerNode;
    private int doublings;
    private long untilNs;
    private long doubledNs;

    /** @param leastPerSecond about the swaps that all nodes together still start, at the longest pause */
    Backoff(Scheduler scheduler, RandomGenerator random, int leastPerSecond) {
        this.scheduler = scheduler;
        this.random = random;
        longestNsPerNode = Scheduler.SECOND / leastPerSecond;
        forget();
    }

    void forget() {
        doublings = 0;
        untilNs = doubledNs = scheduler.nowNs();
    }

    long waitNs() {
        return Math.max(0, untilNs - scheduler.nowNs());
    }

    void begin(int nodes) {
        if (scheduler.nowNs() - untilNs > MEMORY_NS) {
            doublings = 0;
        }
        long pauseNs = (nodes * longestNsPerNode) >> (MOST_DOUBLINGS - doublings);
        untilNs = scheduler.nowNs() + (doublings == 0 || pauseNs == 0 ? 0 : pauseNs / 2 + random.nextLong(pauseNs));
    }

    void shorten() {
        doublings = Math.max(0, doublings - 1);
    }

    void lengthen() {
        doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
        doubledNs = scheduler.nowNs();
    }

    boolean lengthenedAfter(long timeNs) {
        return doubledNs - timeNs > 0;
    }
}
