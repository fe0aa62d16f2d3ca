package dev.tidepool.client;

import dev.tidepool.env.Pauses;
import dev.tidepool.transport.Daemons;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps the locations file up to date, on a thread of its own, as the loop must not wait for a disk. Any packet may move
 * a route, so after any it compares the file's content with what it should be.
 */
final class LocationsSaver {

    private final Path file;
    private final EventLoop loop;
    private final Supplier<byte[]> content;
    private final LongSupplier packetsHeard;
    private final AtomicBoolean stale = new AtomicBoolean();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("tidepool-locations"));
    private long packetsCompared;
    private boolean failing;

    /** {@code content} is called on the loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures, and ends with the timer.
    LocationsSaver(Path file, EventLoop loop, Supplier<byte[]> content, LongSupplier packetsHeard) {
        this.file = file;
        this.loop = loop;
        this.content = content;
        this.packetsHeard = packetsHeard;
        timer.scheduleWithFixedDelay(
                this::saveIfStale, Pauses.BACKGROUND_GATHER_NS, Pauses.BACKGROUND_GATHER_NS, TimeUnit.NANOSECONDS);
    }

    /** For a change that may come after the packet that caused it, or with none. */
    void changed() {
        stale.set(true);
    }

    synchronized void save() throws IOException {
        PrivateFile.replace(file, loop.call(content));
    }

    /** Saves once more. On the loop it does not wait for that. */
    void close() {
        if (loop.isCurrent() && !timer.isShutdown()) {
            byte[] last = content.get();
            timer.execute(() -> saveIfDifferent(() -> last));
        } else if (!timer.isShutdown()) {
            saveIfDifferent(() -> loop.call(content));
        }
        timer.shutdown();
    }

    private synchronized void saveIfStale() {
        long packets = packetsHeard.getAsLong();
        if (stale.getAndSet(false) || failing || packets != packetsCompared) {
            packetsCompared = packets;
            saveIfDifferent(() -> loop.call(content));
        }
    }

    private boolean isSaved(byte[] bytes) {
        try {
            return Arrays.equals(bytes, Files.readAllBytes(file));
        } catch (IOException missingOrUnreadable) {
            return false;
        }
    }

    private synchronized void saveIfDifferent(Supplier<byte[]> now) {
        try {
            byte[] bytes = now.get();
            if (!isSaved(bytes)) {
                PrivateFile.replace(file, bytes);
            }
            failing = false;
        } catch (RejectedExecutionException busyOrClosed) {
            changed();
        } catch (IOException | RuntimeException e) {
            if (!failing) {
                ClientLog.log(Level.WARNING, "Cannot save the locations in " + file + ": " + e);
            }
            failing = true;
        }
    }
}
