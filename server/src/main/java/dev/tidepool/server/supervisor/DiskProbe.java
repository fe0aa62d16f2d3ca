package dev.tidepool.server.supervisor;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidepool.server.disk.HeldFolder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs one byte a second, so that a dead or hung disk shows while no host writes. Its file also keeps room for states.
 * Any thread may use it.
 */
final class DiskProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

    /** A busy disk can take seconds over a sync, and giving it up costs each of its volumes a full copying. */
    private static final int HUNG_SECONDS = 10;

    private static final int RESERVE_BYTES = 256 << 10;
    private static final int PROBES_PER_REFILL = 60;

    private final HeldFolder folder;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(Supervisor.THREADS);
    private final AtomicInteger secondsUnproved = new AtomicInteger();
    private volatile boolean failed;
    private long probes;

    /** It has no name and is written in place, so it leaves nothing behind, and works on a disk that has filled up. */
    private volatile @Nullable FileChannel file;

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

    boolean fails() {
        return failed || secondsUnproved.get() >= HUNG_SECONDS;
    }

    void giveUpReserve() throws IOException {
        FileChannel reserve = file;
        if (reserve != null) {
            reserve.truncate(1).force(true);
        }
    }

    @Override
    public void close() {
        thread.execute(() -> {
            try (FileChannel last = file) {
                file = null;
            } catch (IOException e) {
                LOG.debug("The probe's file could not be closed", e);
            }
        });
        thread.shutdown();
    }

    private static void refill(FileChannel reserve) {
        try {
            reserve.write(ByteBuffer.allocate(RESERVE_BYTES), 0);
        } catch (IOException e) {
            LOG.debug("The disk has no room to keep for states", e);
        }
    }

    private void probe() {
        try {
            FileChannel probed = file;
            if (probed == null) {
                probed = FileChannel.open(folder.path().resolve(".probe"), CREATE, WRITE, DELETE_ON_CLOSE);
                file = probed;
            }
            probed.write(ByteBuffer.allocate(1), 0);
            probed.force(false);
            secondsUnproved.set(0);
            failed = false;
            if (probes++ % PROBES_PER_REFILL == 0 && probed.size() < RESERVE_BYTES) {
                refill(probed);
            }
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
