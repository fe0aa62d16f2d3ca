package dev.tidepool.supervisor;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Holds the writes that end a quiet time, until the copies have raised their counts and told them. Counts otherwise follow the
 * writes, so an image from that time would pass if both servers died just after them. Thread-safe.
 */
final class Lull {
    /** Longer than counts take to follow a write. */
    static final long QUIET_MS = Copy.RETRY_MS;

    /** A disk that cannot save its count, or a cell that is down, must not stop the hosts. */
    private static final long PATIENCE_MS = 500;

    private final LongSupplier nowMs;
    private final Consumer<Runnable> count;
    private CompletableFuture<Boolean> counted = CompletableFuture.completedFuture(true);
    private long wroteMs;

    /** {@code count} raises the counts, and then runs its argument. */
    Lull(LongSupplier nowMs, Consumer<Runnable> count) {
        this.nowMs = nowMs;
        this.count = count;
    }

    /** The write may go on once this is complete. */
    synchronized CompletableFuture<Boolean> end() {
        long now = nowMs.getAsLong();
        if (now - wroteMs >= QUIET_MS) {
            var next = new CompletableFuture<Boolean>().completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS);
            counted = next;
            count.accept(() -> next.complete(true));
        }
        wroteMs = now;
        return counted;
    }
}
