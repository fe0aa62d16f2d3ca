package dev.tidepool.client;

import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.RecordGuard;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.watch.Watcher;
import dev.tidepool.wire.Writable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a client is made of, for the agent and the commands. The client's jar lacks it. Use the parts only on the loop. */
public record ClientInternals(ClientLoop loop, Rpc rpc, Volumes volumes, RecordGuard guard, Supplier<Watcher> watcher) {
    public static ClientInternals of(TidepoolClient client) {
        return new ClientInternals(client.home, client.rpc, client.volumes, client.guard, client::watcher);
    }

    /** The removed nodes that the client with this locations file no longer hears, even after a restart. */
    public static List<String> ignoredNodesIn(Path locations) {
        return SavedLocations.load(locations, anyCluster -> true).ignored();
    }

    /** Any thread may call it. It completes on the loop, and exceptionally if no node answers. */
    public <Q extends Writable, R extends Writable> CompletableFuture<R> askAnyNode(
            Method<Q, R> method, Q request, long timeoutNs) {
        var answer = new CompletableFuture<R>();
        loop.run(() -> {
            List<Integer> nodes = loop.nodesToAsk();
            Collections.shuffle(nodes);
            rpc.ask(nodes, method, Priority.CLIENT, request, timeoutNs, reply -> {
                if (reply == null) {
                    answer.cancel(false);
                } else {
                    answer.complete(reply);
                }
            });
        });
        return answer;
    }

    /**
     * As {@link #askAnyNode}, for what up to three nodes may have missed. It gives four equal answers, or else all that
     * came in time, of up to seven nodes.
     */
    public <Q extends Writable, R extends Writable> CompletableFuture<List<R>> askUntilFourAgree(
            Method<Q, R> method, Q request, long timeoutNs) {
        var result = new CompletableFuture<List<R>>();
        loop.run(() -> {
            var nodes = new ArrayList<>(Set.copyOf(loop.nodesToAsk()));
            Collections.shuffle(nodes);
            int lanes = Math.min(Seat.PER_CELL, nodes.size());
            var ends = new ArrayList<@Nullable R>();
            for (int lane = 0; lane < lanes; lane++) {
                List<Integer> its = nodes.subList(lane * nodes.size() / lanes, (lane + 1) * nodes.size() / lanes);
                rpc.ask(its, method, Priority.CLIENT, request, timeoutNs, reply -> {
                    ends.add(reply);
                    if (reply != null && Collections.frequency(ends, reply) == Seat.MAJORITY) {
                        result.complete(Collections.nCopies(Seat.MAJORITY, reply));
                    } else if (ends.size() == lanes) {
                        result.complete(ends.stream().filter(Objects::nonNull).toList());
                    }
                });
            }
        });
        return result;
    }

    /** Does nothing once the loop has stopped. */
    public void onLoop(Runnable task) {
        loop.run(task);
    }

    /** Has the cause logged, if such failures go on. */
    public void note(Outcome outcome) {
        loop.note(Replies.of(outcome));
    }

    /** Watches the volume that has had this epoch. If the name has passed to a later one, that counts as its deletion. */
    public static void watch(TidepoolClient client, String volume, long knownEpoch, VolumeWatch.Listener listener) {
        client.watch(volume, knownEpoch, listener);
    }

    /** Runs a request with its own timeout, priority or key, and calls back once. Any thread may call it. */
    public static void submit(TidepoolClient client, String volume, Request request, Consumer<Reply> callback) {
        client.submit(volume, request, callback);
    }
}
