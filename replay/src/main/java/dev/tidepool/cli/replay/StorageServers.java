package dev.tidepool.cli.replay;

import dev.tidepool.cli.admin.Issuer;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.ClientBuilder;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.env.Role;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A workload's storage servers. Each has its own client, and so its own credential, session, packets, cached locations and view
 * of the network. They share only a few threads and sockets.
 */
final class StorageServers implements AutoCloseable {
    /** More would each wake for nearly every packet, at the nodes' cost. With fewer, a wave queues here. See journal/calm-waves.md. */
    private static final int MAX_LOOPS = 16;

    private static final Duration CREDENTIAL_LIFE = Duration.ofDays(30);
    private static final long READY_TIMEOUT_SECONDS = 60;

    private final List<ClientLoop> loops = new ArrayList<>();

    /** Only of the servers that ever ask anything, by their index in the fleet. */
    private final Map<Integer, TidepoolClient> clients = new HashMap<>();

    /** With the cluster key, for what no server's credential allows. Each is opened when it is first needed. */
    private final Map<Integer, TidepoolClient> privileged = new ConcurrentHashMap<>();

    private final Links links;

    private StorageServers(Links links) {
        this.links = links;
    }

    /** Returns when every loop knows the addresses of the nodes. */
    static StorageServers open(ClusterFile cluster, Workload workload, Birthplaces birthplaces, Links links)
            throws IOException {
        var servers = new StorageServers(links);
        try (var operator = new Operator(cluster)) {
            var issuer = new Issuer(operator);
            int cores = Runtime.getRuntime().availableProcessors();
            for (int i = 0; i < Math.min(MAX_LOOPS, cores); i++) {
                servers.loops.add(ClientLoop.open(cluster));
            }
            for (Operation operation : workload.operations()) {
                servers.clients.computeIfAbsent(workload.fleet().serverIndex(operation.server()), server -> {
                    ClientBuilder options =
                            servers.optionsOf(server).preloaded(volume -> birthplaces.knownTo(server, volume));
                    options.credential(issuer.issue(Role.SERVER, operation.server(), CREDENTIAL_LIFE));
                    return options.openOn(servers.homeOf(server));
                });
            }
            if (!servers.loops.stream()
                    .allMatch(loop -> loop.ready()
                            .thenApply(ready -> true)
                            .completeOnTimeout(false, READY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .join())) {
                throw new CommandFailure(Exit.NOT_APPLIED, "no node of a founded cluster answers");
            }
            return servers;
        } catch (IOException | RuntimeException e) {
            servers.close();
            throw e;
        }
    }

    ClientLoop firstLoop() {
        return loops.get(0);
    }

    TidepoolClient clientOf(int server) {
        return Objects.requireNonNull(clients.get(server));
    }

    TidepoolClient privilegedClientOf(int server) {
        return privileged.computeIfAbsent(server, same -> optionsOf(server).openOn(homeOf(server)));
    }

    private ClientBuilder optionsOf(int server) {
        return TidepoolClient.builder().callbacksOn(Runnable::run).linkFilter(links.filterOf(server));
    }

    EventLoop loopOf(int server) {
        return homeOf(server).eventLoop();
    }

    boolean hasFailed() {
        return loops.stream().anyMatch(loop -> loop.eventLoop().isClosed());
    }

    /** Takes effect before any promote handed over later, and before other work unless promotes are backed up. */
    CompletableFuture<?> forget(BitSet selected) {
        return CompletableFuture.allOf(IntStream.range(0, loops.size())
                .mapToObj(loop -> CompletableFuture.runAsync(
                        () -> forgetOn(loop, selected), loops.get(loop).eventLoop()::executeFirst))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void forgetOn(int loop, BitSet selected) {
        selected.stream()
                .filter(server -> server % loops.size() == loop && clients.containsKey(server))
                .forEach(server -> clientOf(server).forget());
    }

    private ClientLoop homeOf(int server) {
        return loops.get(server % loops.size());
    }

    @Override
    public void close() {
        loops.forEach(ClientLoop::close);
    }
}
