package dev.tidepool.repair.batch;

import dev.tidepool.env.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The cells whose new states one node has missed. Its old seats look healthy to it, so it has no reason to ask, and
 * would go on counting cells that it has left.
 */
final class HintedHandoff {
    /** About 3 MB. The scrub finds those past it. */
    private static final int MAX_CELLS = 32_768;

    /** A node that returns compares all its cells. It can miss only the swaps made before its return was known. */
    private static final long KEEP_FOR_ABSENT_NS = 6 * Scheduler.SECOND;

    private final Map<Long, Long> missedAtNs = new LinkedHashMap<>(0);

    void add(long cell, long nowNs) {
        if (missedAtNs.size() < MAX_CELLS) {
            missedAtNs.put(cell, nowNs);
        }
    }

    boolean isEmpty() {
        return missedAtNs.isEmpty();
    }

    long take() {
        long cell = missedAtNs.keySet().iterator().next();
        missedAtNs.remove(cell);
        return cell;
    }

    void nodeIsAbsent(long nowNs) {
        missedAtNs.values().removeIf(missedNs -> nowNs - missedNs >= KEEP_FOR_ABSENT_NS);
    }
}
