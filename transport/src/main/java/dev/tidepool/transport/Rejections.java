package dev.tidepool.transport;

import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes that have lately said that they cannot authenticate a socket's requests. Loop thread only. */
final class Rejections {
    private static final long REMEMBERED_NS = 10 * Scheduler.SECOND;

    /** Enough to name, and a bound on what forged ones can fill. */
    private static final int MOST_REMEMBERED = 64;

    private final Scheduler scheduler;
    private final Map<Integer, Long> atNsByNode = new HashMap<>();

    Rejections(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void heardFrom(int node) {
        forgetOld();
        if (atNsByNode.size() < MOST_REMEMBERED || atNsByNode.containsKey(node)) {
            atNsByNode.put(node, scheduler.nowNs());
        }
    }

    List<Integer> nodes() {
        forgetOld();
        return List.copyOf(atNsByNode.keySet());
    }

    private void forgetOld() {
        atNsByNode.values().removeIf(atNs -> scheduler.nowNs() - atNs > REMEMBERED_NS);
    }
}
