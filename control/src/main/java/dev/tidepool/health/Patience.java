package dev.tidepool.health;

import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * How long an observer waits for each node's heartbeat. A node that has rebooted, or has lately answered late, gets
 * longer: taking it for silent would only make more work for it, and for all others.
 */
final class Patience {
    private static final long LONGEST_NS = 10 * Scheduler.SECOND;
    private static final int ANSWER_TIMES = 8;
    private static final double HALF_LIFE_NS = 15.0 * Scheduler.SECOND;

    private final Scheduler scheduler;
    private final Map<Integer, Allowance> allowances = new HashMap<>();

    private record Allowance(long ns, long givenAtNs) {}

    Patience(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    long forNode(int node) {
        Allowance given = allowances.get(node);
        double leftNs =
                given == null ? 0 : given.ns * Math.pow(0.5, (scheduler.nowNs() - given.givenAtNs) / HALF_LIFE_NS);
        return Math.max(Prober.PING_TIMEOUT_NS, (long) leftNs);
    }

    /** It runs cold code on a full machine, and all its seats are about to be renewed. */
    void rebooted(int node) {
        allow(node, LONGEST_NS);
    }

    /** One answer at most doubles the wait, since it may only have been lost a few times. */
    void answered(int node, long tookNs) {
        long presentNs = forNode(node);
        if (ANSWER_TIMES * tookNs > presentNs) {
            allow(node, Math.min(ANSWER_TIMES * tookNs, 2 * presentNs));
        }
    }

    private void allow(int node, long ns) {
        allowances.put(node, new Allowance(Math.min(ns, LONGEST_NS), scheduler.nowNs()));
    }
}
