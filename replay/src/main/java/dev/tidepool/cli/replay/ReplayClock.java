package dev.tidepool.cli.replay;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Microseconds on the workload's own scale: an event is due at {@code at_ms * 1000}. */
public record ReplayClock(long originNs) {
    private static final long NS_PER_US = 1_000;

    public static ReplayClock startingIn(Duration lead) {
        return new ReplayClock(System.nanoTime() + lead.toNanos());
    }

    public long nowUs() {
        return Math.floorDiv(System.nanoTime() - originNs, NS_PER_US);
    }

    /** Never returns early. Parking wakes within some 100 us, where an event loop's timer may take a millisecond. */
    public void sleepUntil(long timeUs) throws InterruptedException {
        for (long leftUs = timeUs - nowUs(); leftUs > 0; leftUs = timeUs - nowUs()) {
            LockSupport.parkNanos(leftUs * NS_PER_US);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }
}
