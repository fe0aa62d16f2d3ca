package dev.tidepool.health;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * How many of this node's pings its own link loses. That link is what the paths to all its subjects share, so the best
 * of them counts. A ping that is never answered shows an outage, and is left to the failure detector.
 */
final class LinkLoss {
    /** Fewer can be the ends of cuts and restarts. */
    private static final int LEAST_LOSSES = 3;

    /** The link counts as mended once the last 8 pings to all subjects but one have passed, which takes 10 s. */
    private static final long RECENT = 0xFF;

    private final Map<Integer, Pings> bySubject = new HashMap<>();

    /** One bit for each of the last 64, with the newest lowest. */
    private record Pings(long lost, int count) {
        int percent() {
            return Long.bitCount(lost) < LEAST_LOSSES ? 0 : 100 * Long.bitCount(lost) / count;
        }
    }

    void note(int subject, boolean lost) {
        Pings before = bySubject.getOrDefault(subject, new Pings(0, 0));
        bySubject.put(subject, new Pings((before.lost << 1) | (lost ? 1 : 0), Math.min(Long.SIZE, before.count + 1)));
    }

    void keepOnly(Collection<Integer> subjects) {
        bySubject.keySet().retainAll(subjects);
    }

    int percent() {
        boolean goesOn = bySubject.values().stream()
                        .filter(pings -> (pings.lost & RECENT) != 0)
                        .count()
                > 1;
        return goesOn
                ? bySubject.values().stream().mapToInt(Pings::percent).min().orElse(0)
                : 0;
    }
}
