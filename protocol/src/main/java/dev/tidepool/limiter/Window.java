package dev.tidepool.limiter;

import dev.tidepool.rpc.Pacing;
import java.util.random.RandomGenerator;

/**
 * How many client rounds one driver may have under way at crowded nodes. It follows {@code LimiterTimes.ONE_AT_A_TIME_NS / delay},
 * and past that delay each round is followed by a pause. So a queue settles where its callers together send what the
 * node can serve, and each busy caller gets the same share.
 */
final class Window {

    /**
     * The mean pause, in multiples of the delay beyond that. A caller acts on news that is a whole pause old, so a steeper
     * rule makes a crowd swing between flooding the nodes and leaving them idle.
     */
    private static final long PAUSE_PER_DELAY = 2;

    private static final double LARGEST = 1024;

    /** Enough for a light load on nodes that take a second to answer. If it becomes their load, they say so. */
    private static final int LEAST_IF_BLAMELESS = 256;

    /** Rounds gained, and lost, for each that ends: a quarter more, or half as many, in one round trip. */
    private static final double GROWTH = 0.25;

    private static final double SHRINKAGE = 0.5;

    private final RandomGenerator random;
    private double size = 1;
    private int underWay;
    private long pausedUntilNs;

    Window(long nowNs, RandomGenerator random) {
        this.random = random;
        this.pausedUntilNs = nowNs;
    }

    /** {@code blameless} is whether the nodes are slow for other reasons than their callers' work. */
    boolean isOpen(long nowNs, boolean blameless) {
        return (underWay + 1 <= size && pauseLeftNs(nowNs) == 0) || (blameless && underWay < LEAST_IF_BLAMELESS);
    }

    long pauseLeftNs(long nowNs) {
        return Math.max(0, pausedUntilNs - nowNs);
    }

    void enter() {
        underWay++;
    }

    void leave() {
        underWay--;
    }

    /** A round is ending at calm nodes. A flood then finds the window as wide as its user needed, and no wider. */
    void adaptToCalm() {
        size = Math.max(1, Math.min(size + GROWTH, underWay));
    }

    /**
     * A round is ending at crowded nodes, whose queue is now this long. The pause is in proportion to how far
     * the driver is behind, from 0 to 1, so that a bystander is hardly held.
     */
    void adapt(long delayNs, double behind, long nowNs) {
        double goal = Math.min(LARGEST, (double) LimiterTimes.ONE_AT_A_TIME_NS / Math.max(1, delayNs));
        if (goal < 1) {
            size = 1;
            // Before jitter, which may double it, so that the end of a flood is soon noticed.
            long meanNs = Math.min(PAUSE_PER_DELAY * (delayNs - LimiterTimes.ONE_AT_A_TIME_NS), Pacing.LONGEST_NS);
            pausedUntilNs = nowNs + (long) (behind * meanNs * random.nextDouble(2));
        } else if (goal < size) {
            size = Math.max(goal, size - SHRINKAGE);
        } else if (underWay + 1 > size) {
            size = Math.min(goal, size + GROWTH);
        }
    }
}
