package dev.tidepool.repair;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits the swaps under way that ask a node which has let an offer time out. Such a node is cut off or swamped: more
 * offers would only fill the window with swaps that fail, and keep the node swamped.
 */
final class Responsiveness {
    /** Added to a node's limit for each offer that it answers. Each that it misses halves the limit. */
    private static final double GROWTH = 0.5;

    /** Past this it is no limit at all. */
    private static final int FORGET_AT = 256;

    private final Map<Integer, Integer> underWay = new HashMap<>();
    private final Map<Integer, Double> limits = new HashMap<>();

    boolean hasRoom(int node) {
        return limits.isEmpty() || underWay.getOrDefault(node, 0) + 1 <= limits.getOrDefault(node, Double.MAX_VALUE);
    }

    /** Whether a swap had better not wait for the node, if another would do. */
    boolean isDoubtful(int node) {
        return !hasRoom(node) || limits.getOrDefault(node, Double.MAX_VALUE) <= 1;
    }

    void begin(List<Integer> nodes) {
        nodes.forEach(node -> underWay.merge(node, 1, Integer::sum));
    }

    void end(List<Integer> nodes) {
        nodes.forEach(node -> underWay.computeIfPresent(node, (id, swaps) -> swaps == 1 ? null : swaps - 1));
    }

    void answered(int node) {
        limits.computeIfPresent(node, (id, limit) -> limit >= FORGET_AT ? null : limit + GROWTH);
    }

    /** Offers missed by a node that was away say nothing about it now, and its renewals cannot wait. */
    void returned(int node) {
        limits.remove(node);
    }

    void missed(int node) {
        double limit = Math.min(underWay.getOrDefault(node, 0), limits.getOrDefault(node, Double.MAX_VALUE));
        limits.put(node, Math.max(1, limit / 2));
    }
}
