package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Leaves swamped nodes alone. In a large cluster each driver has only a few cells with any one node, too few to learn
 * a rate from. So each comes back at a random time, within a span that doubles with every bad sign from the node.
 */
final class Rests {
    /** A node that reports this delay is about to miss offers. */
    private static final long SWAMPED_NS = Scheduler.SECOND / 2;

    private static final int MOST_DELAYS_PER_REST = 8;

    /** Enough for a weak machine to renew all its seats. Fewer drivers have more cells each, and need less. */
    private static final long LONGEST_SPAN_NS = 120 * Scheduler.SECOND;

    private static final long LONGEST_SPAN_NS_PER_NODE = 128 * Scheduler.MS;
    private static final int MOST_SIGNS = 5;
    private static final int LEAST_SIGNS_IF_FLAPPING = 4;

    /** What a node did before so long a lull says nothing about it. */
    private static final long MEMORY_NS = 30 * Scheduler.SECOND;

    private final Map<Integer, Rest> rests = new HashMap<>();
    private final Rpc rpc;
    private final IntSupplier crowd;

    private record Rest(int signs, long fromNs, long untilNs) {}

    /** @param crowd the number of nodes, or 0 if they are few. Then only a reported delay earns a rest */
    Rests(Rpc rpc, IntSupplier crowd) {
        this.rpc = rpc;
        this.crowd = crowd;
    }

    boolean resting(int node) {
        Rest rest = restOf(node);
        return rest != null && rest.untilNs - nowNs() > 0;
    }

    /** Whether even work that only needs the node's vote should wait. A few drivers cannot swamp it with that. */
    boolean shuns(int node) {
        return crowd.getAsInt() > 0 && resting(node);
    }

    void restIfSwamped(int node) {
        if (delayNs(node) >= SWAMPED_NS) {
            rest(node, signs(node), MOST_DELAYS_PER_REST * delayNs(node));
        }
    }

    void answered(int node) {
        if (crowd.getAsInt() > 0 && delayNs(node) < SWAMPED_NS) {
            rests.remove(node);
        }
    }

    /** Requests that were under way together are one sign. */
    void missed(int node, long sentNs) {
        Rest rest = restOf(node);
        if (rest == null || rest.signs == 0 || sentNs - rest.fromNs >= 0) {
            worsen(node, 1);
        }
    }

    /** All drivers hear at once that a node is back. If their load silenced it, they would now do so again. */
    void nodesChanged(Fitness before, Fitness after, IntPredicate flapping) {
        for (int node : after.returnedSince(before)) {
            if (before.incarnation(node) != after.incarnation(node)) {
                rests.remove(node);
            } else if (flapping.test(node)) {
                worsen(node, LEAST_SIGNS_IF_FLAPPING);
            }
        }
    }

    private void worsen(int node, int leastSigns) {
        if (crowd.getAsInt() > 0) {
            rest(node, Math.max(leastSigns, Math.min(MOST_SIGNS, signs(node) + 1)), 0);
        }
    }

    private void rest(int node, int signs, long leastSpanNs) {
        long longestNs = Math.min(LONGEST_SPAN_NS, crowd.getAsInt() * LONGEST_SPAN_NS_PER_NODE);
        long spanNs = Math.max(leastSpanNs, signs == 0 ? 0 : longestNs >> (MOST_SIGNS - signs));
        rests.put(node, new Rest(signs, nowNs(), nowNs() + rpc.random().nextLong(spanNs)));
    }

    private int signs(int node) {
        Rest rest = restOf(node);
        return rest == null ? 0 : rest.signs;
    }

    private @Nullable Rest restOf(int node) {
        return rests.computeIfPresent(node, (id, rest) -> nowNs() - rest.untilNs < MEMORY_NS ? rest : null);
    }

    private long delayNs(int node) {
        return rpc.congestion().delayNs(node, Priority.BACKGROUND);
    }

    private long nowNs() {
        return rpc.scheduler().nowNs();
    }
}
