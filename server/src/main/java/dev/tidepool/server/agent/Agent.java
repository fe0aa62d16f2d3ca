package dev.tidepool.server.agent;

import dev.tidepool.client.ClientBuilder;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.server.disk.PrivateFolder;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.api.Quota;
import dev.tidepool.server.gateway.api.VolumeApi;
import dev.tidepool.server.gateway.http.HttpServer;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.store.DiskException;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running agent. Killing it loses nothing. */
public final class Agent implements AutoCloseable {
    /** The bytes that its supervisor has yet to send to new copies, by volume. */
    public final Map<String, Long> copyings = new ConcurrentHashMap<>();

    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

    private final AgentSocket socket;
    private final TidepoolClient client;
    private final ClientLoop home;
    private volatile @Nullable HttpServer metricsPort;
    private volatile @Nullable Closeable supervisor;
    private volatile Runnable apiWarmUp = () -> {};

    /**
     * What an agent is started with.
     *
     * @param server the storage server as which every caller acts, or null if they only read
     * @param dataDir where the held volumes' locations and the renewed credential are kept
     * @param socketGroup who may use the socket besides the agent's own user
     * @param metricsBind where it also serves its probes and metrics, and nothing else, to anyone
     */
    public record Config(
            @Nullable String server,
            Path clusterFile,
            Path dataDir,
            Path socket,
            @Nullable String socketGroup,
            @Nullable InetSocketAddress metricsBind) {
        public Path keptCredential() {
            return dataDir.resolve("credential");
        }
    }

    private Agent(AgentSocket socket, TidepoolClient client) {
        this.socket = socket;
        this.client = client;
        home = ClientInternals.of(client).loop();
    }

    /**
     * Returns once the socket answers. It does not wait for the cluster.
     *
     * @throws IllegalArgumentException with a message for the operator, if no further try would do better
     */
    public static Agent start(Config config, ClientBuilder options) throws IOException {
        String server = config.server();

        if (server != null) {
            options.renewCredential(server, config.keptCredential());
        }
        AutoCloseable opened = () -> {};
        try {
            var socket = new AgentSocket(config.socket(), config.socketGroup());
            opened = socket;
            PrivateFolder.create(config.dataDir());
            TidepoolClient client =
                    options.locationsFile(locationsIn(config.dataDir())).open(config.clusterFile());
            var agent = new Agent(socket, client);
            opened = agent;

            agent.serve(
                    config,
                    server == null
                            ? new Caller(Caller.Role.READER, "readers")
                            : new Caller(Caller.Role.SERVER, server));
            return agent;
        } catch (IOException | RuntimeException e) {
            try {
                opened.close();
            } catch (Exception alsoFailed) {
                e.addSuppressed(alsoFailed);
            }
            if (e instanceof DiskException) {
                throw new IllegalArgumentException(e.getMessage(), e);
            }
            throw e;
        }
    }

    public static Path locationsIn(Path dataDir) {
        return dataDir.resolve("locations");
    }

    /** Has the JVM load and compile a promote's code, while the agent serves. It blocks. */
    public void warmUp() {
        try {
            apiWarmUp.run();
            WarmUp.run(
                    socket.path(),
                    home.eventLoop().call(ClientInternals.of(client).volumes()::export));
        } catch (IOException e) {
            LOG.warn("The warm-up failed, so the first promote will be slower: {}", e.toString());
        }
    }

    public TidepoolClient client() {
        return client;
    }

    /** Has a supervisor closed before the client that it uses. */
    public void closeFirst(Closeable started) {
        supervisor = started;
    }

    /** Completes when the agent has been closed, or exceptionally if a bug has ended its client. */
    public CompletableFuture<Void> stopped() {
        return home.stopped();
    }

    @Override
    public synchronized void close() {
        HttpServer port = metricsPort;
        if (port != null) {
            port.close();
        }
        Closeable running = supervisor;
        try (client;
                socket;
                running) {
            if (!home.eventLoop().isClosed()) {
                client.saveLocations();
            }
        } catch (IOException e) {
            LOG.warn("The agent did not stop cleanly: {}", e.toString());
        }
    }

    /** Every node searches its rows for a listing, which is too much to ask at each start of each agent. */
    private void listIfDue(ListingMark mark, ClientBackend backend) {
        if (mark.isDue(home.eventLoop().call(backend::heldVolumes) == 0)) {
            var unused = home.eventLoop().call(backend::holdAll).thenRunAsync(() -> setUnlessClosed(mark));
        }
    }

    private synchronized void setUnlessClosed(ListingMark mark) {
        if (!home.eventLoop().isClosed()) {
            mark.set();
        }
    }

    private void serve(Config config, Caller caller) throws IOException {
        ClientBackend backend = home.eventLoop().call(() -> new ClientBackend(caller.name(), client));
        if (config.server() != null) {
            listIfDue(new ListingMark(config.dataDir().resolve("listed"), client), backend);
        }
        Preload.awaitForTheApi();
        var routes = new Routes();
        AgentMonitor monitor = home.eventLoop()
                .call(() -> new AgentMonitor(
                        caller, socket, backend, ClientInternals.of(client), routes.metrics(), copyings));
        var api = new VolumeApi(backend, Quota.forOne());
        api.addTo(routes);
        apiWarmUp = api::warmUp;
        socket.serve(headers -> caller, monitor.addTo(routes));
        LOG.info("The agent of {} serves HTTP and gRPC at {}", caller.name(), socket.path());
        if (config.metricsBind() != null) {
            try {
                metricsPort = new HttpServer(
                        config.metricsBind(), null, headers -> Caller.ANYONE, monitor.addTo(new Routes()));
            } catch (IOException e) {
                // A port that is taken must not keep the server from failing over.
                LOG.error("Serving no metrics over TCP: {}", e.getMessage());
            }
        }
    }
}
