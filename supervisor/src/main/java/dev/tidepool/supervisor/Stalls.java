package dev.tidepool.supervisor;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Notices that this process has stood still, while a guest's request may have waited in its socket. Thread-safe. */
final class Stalls {
    static final long LOOK_MS = 100;

    private static final long LEAST_NS = TimeUnit.MILLISECONDS.toNanos(3 * LOOK_MS);

    /** All that has waited is read by then, or follows other requests too closely to count as young. */
    private static final long WAKING_NS = TimeUnit.SECONDS.toNanos(2);

    private final LongSupplier clockNs;
    private long seenNs;
    private long beganNs;
    private long endedNs;

    Stalls(LongSupplier clockNs) {
        this.clockNs = clockNs;
        seenNs = clockNs.getAsLong();
        endedNs = seenNs - WAKING_NS;
    }

    /** When a request that is read now may have been sent. Call it at least every {@link #LOOK_MS}. */
    synchronized long sentSinceNs() {
        long nowNs = clockNs.getAsLong();
        if (nowNs - seenNs > LEAST_NS) {
            beganNs = seenNs - endedNs < WAKING_NS ? beganNs : seenNs;
            endedNs = nowNs;
        }
        seenNs = nowNs;
        return nowNs - endedNs < WAKING_NS ? beganNs : nowNs;
    }
}
