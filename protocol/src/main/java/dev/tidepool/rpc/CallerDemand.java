package dev.tidepool.rpc;

import dev.tidepool.env.Scheduler;

/** Tells whether callers ask so little of a node that holding them back would not shorten its queue. */
final class CallerDemand {
    /** 200 requests a second, which is a small share of even a starved node's work. */
    private static final long NS_PER_REQUEST = 5 * Scheduler.MS;

    /** A starved node hears its requests in bursts. This allows for 100 at once. */
    private static final long BURST_NS = 100 * NS_PER_REQUEST;

    /** When the requests so far would have come, at that pace. */
    private long paidAtNs;

    CallerDemand(long nowNs) {
        paidAtNs = nowNs;
    }

    void heard(long nowNs) {
        paidAtNs =
                nowNs + Math.min(Math.max(0, paidAtNs - nowNs) + NS_PER_REQUEST, BURST_NS + RpcTimes.QUEUE_MEMORY_NS);
    }

    boolean isLight(long nowNs) {
        return paidAtNs - nowNs < BURST_NS;
    }
}
