package dev.tidepool.client;

import dev.tidepool.transport.Daemons;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Keeps the locations file up to date, on a thread of its own, as the loop must not wait for a disk. */
final class LocationsSaver {
    /** Holding thousands of volumes in a row costs one write each this often. */
    private static final Duration GATHER = Duration.ofSeconds(1);

    private final Path file;
    private final Supplier<byte[]> content;
    private final AtomicBoolean stale = new AtomicBoolean();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("tidepool-locations"));

    @SuppressWarnings("FutureReturnValueIgnored") // The tasks report their own failures, and end with the timer.
    LocationsSaver(Path file, Duration refreshEvery, Supplier<byte[]> content) {
        this.file = file;
        this.content = content;
        timer.scheduleWithFixedDelay(this::saveIfStale, GATHER.toNanos(), GATHER.toNanos(), TimeUnit.NANOSECONDS);
        timer.scheduleWithFixedDelay(
                this::changed, refreshEvery.toNanos(), refreshEvery.toNanos(), TimeUnit.NANOSECONDS);
    }

    void changed() {
        stale.set(true);
    }

    synchronized void save() throws IOException {
        stale.set(false);
        PrivateFile.replace(file, content.get());
    }

    void close() {
        timer.shutdown();
    }

    private void saveIfStale() {
        try {
            if (stale.get()) {
                save();
            }
        } catch (IOException | RuntimeException e) {
            if (!timer.isShutdown()) {
                ClientLog.log(Level.WARNING, "Cannot save the locations in " + file + ": " + e);
            }
        }
    }
}
