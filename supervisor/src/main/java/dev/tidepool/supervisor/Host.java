package dev.tidepool.supervisor;

import dev.tidepool.client.CredentialState;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.transport.PairKeys;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What all the relays of one process share. Thread-safe. */
public final class Host implements AutoCloseable {
    /** It is emptied at a boot, which no guest outlives. */
    public static final Path MARKS = Path.of("/dev/shm");

    /** A relay's review can wait for a primary's answer. */
    private static final int REVIEWERS = 8;

    final TidepoolClient client;
    final Path marks;
    final Stalls stalls = new Stalls(System::nanoTime);
    final ScheduledExecutorService timer = Executors.newScheduledThreadPool(REVIEWERS, Supervisor.THREADS);
    private final ScheduledExecutorService watcher = Executors.newSingleThreadScheduledExecutor(Supervisor.THREADS);
    private @Nullable Party party;

    /** The host's name among supervisors, and what it knows of them. */
    record Party(String name, Peers peers, Seals seals) {}

    /** The {@linkplain PortMark ports' marks} are kept in that folder. */
    public Host(TidepoolClient client, Path marks) {
        this.client = client;
        this.marks = marks;
        var unused = watcher.scheduleWithFixedDelay(stalls::sentSinceNs, 0, Stalls.LOOK_MS, TimeUnit.MILLISECONDS);
    }

    /** The credential's file may have been replaced since the last call. */
    synchronized Party party() {
        CredentialState own = client.storage().credential();
        String name = own.role() == null
                ? PairKeys.HOST
                : PairKeys.host(own.name(), own.expiry().getEpochSecond(), own.prefix());
        if (party == null || !party.name().equals(name)) {
            var peers = new Peers(name, client);
            party = new Party(name, peers, new Seals(name, peers, System::nanoTime));
        }
        return party;
    }

    @Override
    public void close() {
        timer.shutdown();
        watcher.shutdown();
    }
}
