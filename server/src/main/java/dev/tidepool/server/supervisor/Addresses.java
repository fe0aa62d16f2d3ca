package dev.tidepool.server.supervisor;

import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.roster.ServerAddress;
import dev.tidepool.rpc.Priority;
import dev.tidepool.transport.AddressBook;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the cluster has said of storage servers. An address is kept until a better one comes. Thread-safe. */
final class Addresses {
    private static final ServerAddress UNANSWERED = new ServerAddress("", List.of());

    /** Any datagram can name a server, so look-ups beyond these are not made. */
    private static final int MAX_SOUGHT = 256;

    private final ClientInternals client;
    private final Map<String, InetSocketAddress> known = new ConcurrentHashMap<>();
    private final Set<String> sought = ConcurrentHashMap.newKeySet();

    Addresses(TidepoolClient client) {
        this.client = ClientInternals.of(client);
    }

    /** If it is not known, it is sought for the next call. */
    @Nullable
    InetSocketAddress of(String server) {
        if (!known.containsKey(server)) {
            seek(server);
        }
        return known.get(server);
    }

    void seek(String server) {
        if (sought.size() < MAX_SOUGHT && sought.add(server)) {
            var unused = ask(server, false)
                    .thenAcceptAsync(answer -> {
                        var found = answer.address().isEmpty() ? null : AddressBook.resolve(answer.address());
                        if (found != null && !found.isUnresolved()) {
                            known.put(server, found);
                        }
                    })
                    .whenCompleteAsync(
                            (done, malformed) -> sought.remove(server),
                            CompletableFuture.delayedExecutor(Copy.RETRY_MS, TimeUnit.MILLISECONDS));
        }
    }

    CompletableFuture<List<String>> candidatesFor(String server) {
        return ask(server, true).thenApply(ServerAddress::candidates);
    }

    private CompletableFuture<ServerAddress> ask(String server, boolean withCandidates) {
        var answer = new CompletableFuture<ServerAddress>();
        client.loop().eventLoop().execute(() -> {
            var directory = client.loop().directory();
            var nodes = new ArrayList<>(
                    directory.loaded()
                            ? directory.nodeIds()
                            : client.loop().cluster().seedIds());
            Collections.shuffle(nodes);
            client.rpc()
                    .ask(
                            nodes,
                            ServerAddress.METHOD,
                            Priority.CLIENT,
                            new ServerAddress.Query(server, withCandidates),
                            TimeUnit.MILLISECONDS.toNanos(Copy.RETRY_MS),
                            reply -> answer.complete(reply == null ? UNANSWERED : reply));
        });
        return answer;
    }
}
