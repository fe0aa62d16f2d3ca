package dev.tidepool.supervisor;

import java.util.function.LongSupplier;

/** Notices that the machine was suspended, which the monotonic clock leaves out and so no lease has counted. Thread-safe. */
final class Sleeps {
    /** For the rounding of two clocks. It comes out of the 200 ms by which a lease is shorter than its promise. */
    private static final long SLACK_MS = 20;

    private final LongSupplier monotonicMs;
    private final LongSupplier sinceBootMs;
    private long sleptMs;
    private long wokeMs = Long.MIN_VALUE;

    Sleeps(LongSupplier monotonicMs, LongSupplier sinceBootMs) {
        this.monotonicMs = monotonicMs;
        this.sinceBootMs = sinceBootMs;
        sleptMs = sinceBootMs.getAsLong() - monotonicMs.getAsLong();
    }

    /** Whether the lease has not ended, and rests on a beat that was sent after the last sleep. */
    synchronized boolean holds(long leaseMs) {
        long bootMs = sinceBootMs.getAsLong(); // First, so that a wait for a core is not taken for a sleep.
        long nowMs = monotonicMs.getAsLong();
        if (bootMs - nowMs > sleptMs + SLACK_MS) {
            sleptMs = bootMs - nowMs;
            wokeMs = nowMs;
        }
        return nowMs < leaseMs && leaseMs - Copy.LEASE_MS > wokeMs;
    }
}
