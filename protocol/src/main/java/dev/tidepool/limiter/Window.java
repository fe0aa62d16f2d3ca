package dev.tidepool.limiter;

/**
 * How many rounds one caller may have under way at crowded nodes: {@code LimiterTimes.ONE_AT_A_TIME_NS / delay}, and
 * at least one. So a queue settles where its callers together send what the nodes can serve, and each gets the same share.
 */
final class Window {
    private static final double LARGEST = 512;

    /** Enough for a light load on nodes that take a second to answer. If it becomes their load, they say so. */
    private static final int LEAST_IF_BLAMELESS = 256;

    /** Rounds gained, and lost, for each that ends: a quarter more, or half as many, in one round trip. */
    private static final double GROWTH = 0.25;

    private static final double SHRINKAGE = 0.5;

    private double size = 1;
    private int underWay;

    /** {@code blameless} is whether the nodes are slow for other reasons than their callers' work. */
    boolean isOpen(boolean blameless) {
        return underWay + 1 <= size || (blameless && underWay < LEAST_IF_BLAMELESS);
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

    /** A round is ending at crowded nodes, whose queue is now this long. */
    void adapt(long delayNs) {
        double goal = Math.min(LARGEST, (double) LimiterTimes.ONE_AT_A_TIME_NS / Math.max(1, delayNs));
        if (goal < 1) {
            size = 1;
        } else if (goal < size) {
            size = Math.max(goal, size - SHRINKAGE);
        } else if (underWay + 1 > size) {
            size = Math.min(goal, size + GROWTH);
        }
    }
}
