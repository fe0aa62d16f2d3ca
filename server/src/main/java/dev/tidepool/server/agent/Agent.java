package dev.tidepool.server.agent;

import dev.tidepool.client.ClientBuilder;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.server.disk.PrivateFolder;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.api.Quota;
import dev.tidepool.server.gateway.api.VolumeApi;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.server.gateway.http.GrpcHealth;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.store.DiskException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running agent. Killing it loses nothing. */
public final class Agent implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

    private final AgentSocket socket;
    private final TidepoolClient client;
    private final ClientLoop home;
    private final ClientBackend backend;

    /**
     * What an agent is started with.
     *
     * @param server the storage server as which every caller acts
     * @param dataDir where the held volumes' locations and the renewed credential are kept
     * @param socketGroup who may use the socket besides the agent's own user
     */
    public record Config(
            String server,
            Path clusterFile,
            Path dataDir,
            Path socket,
            @Nullable String socketGroup) {
        public Path keptCredential() {
            return dataDir.resolve("credential");
        }
    }

    private Agent(String server, AgentSocket socket, TidepoolClient client) {
        this.socket = socket;
        this.client = client;
        home = client.internals().loop();
        backend = home.eventLoop().call(() -> new ClientBackend(server, client));
    }

    /**
     * Returns once the socket answers. It does not wait for the cluster.
     *
     * @throws IllegalArgumentException with a message for the operator, if no further try would do better
     */
    public static Agent start(Config config, ClientBuilder options) throws IOException {
        var caller = new Caller(Caller.Role.SERVER, config.server());
        AutoCloseable opened = () -> {};
        try {
            var socket = new AgentSocket(config.socket(), config.socketGroup());
            opened = socket;
            PrivateFolder.create(config.dataDir());
            TidepoolClient client = options.locationsFile(config.dataDir().resolve("locations"))
                    .renewCredential(config.server(), config.keptCredential())
                    .open(config.clusterFile());
            var agent = new Agent(config.server(), socket, client);
            opened = agent;
            socket.serve(headers -> caller, agent.routes());
            LOG.info("The agent of {} serves HTTP and gRPC at {}", config.server(), socket.path());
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

    /** Warms the API's code up, while the agent serves. It blocks for some seconds. */
    public void rehearse(int rounds) throws IOException {
        ApiRehearsal.play(backend, rounds);
    }

    /** Completes when the agent has been closed, or exceptionally if a bug has ended its client. */
    public CompletableFuture<Void> stopped() {
        return home.stopped();
    }

    @Override
    public void close() {
        try (client;
                socket) {
            if (!home.eventLoop().isClosed()) {
                client.saveLocations();
            }
        } catch (IOException e) {
            LOG.warn("The agent did not stop cleanly: {}", e.toString());
        }
    }

    private Routes routes() {
        var routes = new Routes();
        new VolumeApi(backend, Quota.forOne()).addTo(routes);
        routes.post(GrpcHealth.PATH, Caller.Role.NONE, exchange -> {
            GrpcHealth.requireKnownService(exchange);
            exchange.ask(
                    backend.loop(),
                    () -> home.directory().loaded(),
                    ready -> exchange.send(GrpcHealth.response(ready)));
        });
        return routes.get("/healthz", Caller.Role.NONE, exchange -> probe(exchange, false))
                .get("/readyz", Caller.Role.NONE, exchange -> probe(exchange, true));
    }

    /** It goes through the loop, so a stuck one gives no answer. */
    private void probe(Exchange exchange, boolean needsCluster) {
        record State(boolean heardCluster, int held) {}
        exchange.ask(
                backend.loop(),
                () -> new State(home.directory().loaded(), backend.heldVolumes()),
                state -> exchange.json(
                        state.heardCluster || !needsCluster ? Code.OK : Code.UNAVAILABLE,
                        Map.of("heard_cluster", state.heardCluster, "held_volumes", state.held)));
    }
}
