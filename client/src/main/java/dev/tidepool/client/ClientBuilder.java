package dev.tidepool.client;

import dev.tidepool.client.rehearsal.Rehearsal;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.transport.LinkFilter;
import dev.tidepool.volumes.Volumes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The options of a {@link TidepoolClient}. None is required. */
public final class ClientBuilder {
    private boolean rehearse = true;
    private static final Duration LONGEST = Duration.ofDays(1);

    Duration timeout = Duration.ofNanos(Timeouts.PATIENT_NS);

    @Nullable
    Executor callbacks;

    @Nullable
    LinkFilter filter;

    Function<String, @Nullable Route> preloaded = volume -> null;

    Duration refreshEvery = Duration.ofNanos(Volumes.DEFAULT_REFRESH_NS);

    @Nullable
    Site site;

    private @Nullable Path locationsFile;
    private boolean keepsLocations = true;

    private InetSocketAddress bind = new InetSocketAddress(0);

    @Nullable
    Credential credential;

    @Nullable
    KeptCredential keptCredential;

    ClientBuilder() {}

    /** For a client on a shared loop: it asks under this credential, and not under what the loop was opened with. */
    public ClientBuilder credential(Credential credential) {
        this.credential = credential;
        return this;
    }

    /** The local address of the client's UDP socket. By default it is any free port, on every interface. */
    public ClientBuilder bind(InetSocketAddress local) {
        this.bind = local;
        return this;
    }

    /** Where this server is, so that look-ups go first to nodes that a cut is unlikely to hide. */
    public ClientBuilder site(String zone, String rack) {
        this.site = new Site(zone, rack);
        return this;
    }

    /**
     * Where the client keeps the held volumes' locations and records, and the nodes' addresses. If the file exists, its volumes
     * are held from the start. A client that is opened on a server's credential file has one in ~/.tidepool by default.
     */
    public ClientBuilder locationsFile(Path file) {
        this.locationsFile = file;
        return this;
    }

    /** Does without the default {@link #locationsFile}, as a tool should that only borrows a server's credential. */
    public ClientBuilder noDefaultLocationsFile() {
        this.keepsLocations = false;
        return this;
    }

    /**
     * For a client that is opened on this storage server's credential: it has a renewable one renewed before it expires,
     * and keeps the result in this file for its next start.
     */
    public ClientBuilder renewCredential(String server, Path keptIn) {
        this.keptCredential = new KeptCredential(server, keptIn);
        return this;
    }

    /** How often each held volume's location is looked up again. The default is 10 minutes. */
    public ClientBuilder refreshEvery(Duration period) {
        this.refreshEvery = checked("refresh period", period);
        return this;
    }

    /** How long an operation is retried before it ends without an answer. The default is 10 s. */
    public ClientBuilder timeout(Duration timeout) {
        this.timeout = checked("timeout", timeout);
        return this;
    }

    /**
     * Where futures complete and callbacks run: by default, on a pool kept for that, where they may block. That pool also
     * runs what this executor rejects, or has not begun within the timeout. {@code Runnable::run} keeps them on the loop,
     * which saves a thread hop, but then one that blocks stalls every client of that loop.
     */
    public ClientBuilder callbacksOn(Executor callbacks) {
        this.callbacks = callbacks;
        return this;
    }

    /** Drops or delays this client's packets, for fault tests. */
    public ClientBuilder linkFilter(LinkFilter filter) {
        this.filter = filter;
        return this;
    }

    /**
     * Supplies what the client knows from the start: a route for each volume that it holds, and null for any other.
     * It is called on the loop when a volume is first used, and never after {@link TidepoolClient#forget}.
     */
    public ClientBuilder preloaded(Function<String, @Nullable Route> preloaded) {
        this.preloaded = preloaded;
        return this;
    }

    /**
     * Whether opening a client warms this JVM's failover code up, in the background and on loopback. It does by default.
     * A short-lived program can save those few seconds of CPU.
     */
    public ClientBuilder rehearse(boolean rehearse) {
        this.rehearse = rehearse;
        return this;
    }

    /** Opens a client on a credential or the cluster file, which it rereads as it changes. It does not wait for the cluster. */
    public TidepoolClient open(Path file) throws IOException {
        return openAlone(keptCredential == null ? AccessFile.read(file) : keptCredential.orGiven(file), file);
    }

    /** Opens a client whose keys are fixed. It does not wait for the cluster. */
    public TidepoolClient open(AccessFile cluster) throws IOException {
        return openAlone(cluster, null);
    }

    /** Opens a client on a shared loop. It sends nothing and sets no timer until it is used. */
    public TidepoolClient openOn(ClientLoop shared) {
        return new TidepoolClient(this, shared, false, null, locationsFile)
                .holding(saved(locationsFile, shared.cluster()));
    }

    private TidepoolClient openAlone(AccessFile cluster, @Nullable Path clusterFile) throws IOException {
        Path kept = locationsFile == null && clusterFile != null ? defaultLocationsFile(cluster) : locationsFile;
        SavedLocations saved = saved(kept, cluster);
        if (rehearse) {
            var unused = Rehearsal.once(Rehearsal.VOLUMES_FOR_A_CLIENT);
        }
        return new TidepoolClient(this, saved.openLoop(cluster, bind), true, clusterFile, kept).holding(saved);
    }

    /** Without one, a restart would forget the records that expose a rollback. */
    private @Nullable Path defaultLocationsFile(AccessFile cluster) {
        if (!keepsLocations || !(cluster instanceof CredentialFile own) || !own.isOfServer(own.name())) {
            return null;
        }
        Path folder = Path.of(System.getProperty("user.home"), ".tidepool");
        var unused = folder.toFile().mkdirs(); // The first save reports a failure.
        return folder.resolve("locations-%x-%x"
                .formatted(own.clusterId(), own.credential().claims().holder()));
    }

    private static SavedLocations saved(@Nullable Path file, AccessFile cluster) {
        return file == null ? SavedLocations.NONE : SavedLocations.load(file, cluster.clusterId());
    }

    private static Duration checked(String what, Duration duration) {
        if (duration.toMillis() < 1 || duration.compareTo(LONGEST) > 0) {
            throw new IllegalArgumentException("the " + what + " must be from 1 ms to a day, not " + duration);
        }
        return duration;
    }
}
