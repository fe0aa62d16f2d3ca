package dev.tidepool.supervisor;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidepool.transport.system.HeldFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Syncs one byte a second, so that a dead or hung disk shows while no host writes. Any thread may use it. */
final class DiskProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

    /** A busy disk can take seconds over a sync, and giving it up costs each of its volumes a full copying. */
    private static final int HUNG_SECONDS = 10;

    private final HeldFolder folder;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(Supervisor.THREADS);
    private final AtomicInteger secondsUnproved = new AtomicInteger();
    private volatile boolean failed;
    private volatile long syncMs;

    DiskProbe(HeldFolder folder) {
        this.folder = folder;
        var unused = thread.scheduleWithFixedDelay(this::probe, 0, 1, TimeUnit.SECONDS);
    }

    /** The supervisor counts the time, so that a pause of the agent is not held against the disk. */
    void countSecond() {
        if (secondsUnproved.incrementAndGet() == HUNG_SECONDS && !failed) {
            LOG.error("The disk of {} hangs, so its volumes go to their other copies", folder.name());
        }
    }

    /** How long the last sync took, or the one under way has. */
    long syncMs() {
        return Math.max(syncMs, TimeUnit.SECONDS.toMillis(secondsUnproved.get() - 2L));
    }

    boolean fails() {
        return failed || secondsUnproved.get() >= HUNG_SECONDS;
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    /** The file stays, so that an agent can start on a disk that has filled up. */
    private void probe() {
        Path file = folder.path().resolve(".probe/byte");
        try {
            if (Files.notExists(file)) {
                Files.createDirectories(file.getParent());
            }
            try (var probed = FileChannel.open(file, CREATE, WRITE)) {
                long beganNs = System.nanoTime();
                probed.write(ByteBuffer.allocate(1), 0);
                probed.force(false);
                syncMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNs);
            }
            secondsUnproved.set(0);
            failed = false;
        } catch (IOException e) {
            if (!failed) {
                LOG.error(
                        "The disk of {} fails, so its volumes go to their other copies: {}",
                        folder.name(),
                        HeldFolder.withNames(e.toString()));
            }
            failed = true;
        }
    }
}
