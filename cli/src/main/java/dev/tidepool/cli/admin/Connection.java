package dev.tidepool.cli.admin;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.gossip.Pull;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterReader;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.transport.KernelRandom;
import dev.tidepool.transport.LinkFilter;
import dev.tidepool.transport.Obstacles;
import dev.tidepool.transport.Party;
import dev.tidepool.transport.Transport;
import dev.tidepool.volumes.Proposing;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Writable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A command's event loop and socket, and the ways to wait for them from another thread. */
final class Connection implements AutoCloseable {

    final AccessFile cluster;
    final Rpc rpc;
    final RosterEditor editor;
    final RosterReader reader;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final EventLoop loop;
    final AddressBook addresses;
    private final Transport transport;

    Connection(AccessFile cluster) throws IOException {
        this.cluster = cluster;
        loop = EventLoop.start("operator", stopped::completeExceptionally);
        addresses = AddressBook.of(cluster);
        transport = Transport.open(loop, new InetSocketAddress(0), cluster, addresses);
        Party party = transport.client(null);
        rpc = loop.call(() -> new Rpc(party, loop, new KernelRandom()));
        editor = loop.call(() -> new RosterEditor(rpc, cluster.seedIds(), this::meet));
        reader = editor.reader();
    }

    /** Only a backup may have a credential in its place. */
    ClusterFile clusterFile() {
        return (ClusterFile) cluster;
    }

    /** A further party on this socket and loop. */
    Rpc rpcBehind(LinkFilter filter) {
        Party party = transport.client(filter);
        return call(() -> new Rpc(party, loop, rpc.random()));
    }

    <T> T call(Supplier<T> task) {
        return loop.call(task);
    }

    /** What is known so far of why nodes do not answer. */
    List<String> obstacles() {
        return call(transport::obstacles);
    }

    /** The same, after a probe of the seeds that takes up to a few seconds. */
    List<String> seekObstacles() {
        return await(done -> Obstacles.seek(transport, rpc, cluster.seedIds(), done));
    }

    void meet(NodeInfo node) {
        addresses.put(node.id(), node.address());
    }

    /** Returns their ids. */
    List<Integer> meetAll(List<NodeInfo> nodes) {
        nodes.forEach(this::meet);
        return nodes.stream().map(NodeInfo::id).toList();
    }

    /** Asks each node until the result is good enough. {@code what} says what the others fail to do. */
    void awaitEach(
            List<NodeInfo> nodes,
            FanOut.Asker<Pull.Result> question,
            Predicate<Pull.Result> enough,
            String what,
            Duration timeout,
            IntConsumer reached)
            throws InterruptedException {
        var wait = new Wait(timeout, Wait.QUICK_POLL_MS);
        List<NodeInfo> left = nodes;
        while (true) {
            Map<Integer, Pull.Result> results = askEach(meetAll(left), question);
            left = left.stream()
                    .filter(node -> !enough.test(results.get(node.id())))
                    .toList();
            reached.accept(nodes.size() - left.size());
            if (left.isEmpty()) {
                return;
            }
            if (!wait.pause()) {
                throw new CommandFailure(
                        Exit.NOT_APPLIED,
                        "after " + timeout.toSeconds() + " s, these nodes do not " + what + ": "
                                + left.stream().map(NodeInfo::name).collect(Collectors.joining(", ")));
            }
        }
    }

    /** Merges the roster of each node. */
    void awaitRosters(List<NodeInfo> nodes, Duration timeout) throws InterruptedException {
        Predicate<Pull.Result> answered = result -> result != Pull.Result.NO_ANSWER;
        awaitEach(nodes, reader::fetchFrom, answered, "give their roster", timeout, given -> {});
    }

    /** To be made and used on the loop. */
    Volumes newVolumes() {
        return Proposing.volumes(rpc, new ShardMap(reader.view(), null), Volumes.DEFAULT_CACHED_ROUTES);
    }

    /** The answers by node. Silent nodes are left out. */
    <Q extends Writable, R extends Writable> Map<Integer, R> askEach(
            List<Integer> nodes, Method<Q, R> method, Q request, Duration patience) {
        return await(done -> FanOut.ask(rpc, nodes, method, Priority.CLIENT, request, patience.toNanos(), done));
    }

    <T> Map<Integer, T> askEach(List<Integer> nodes, FanOut.Asker<T> asker) {
        return await(done -> FanOut.ask(rpc, nodes, asker, done));
    }

    <T> T await(Consumer<Consumer<T>> work) {
        return start(work).join();
    }

    void awaitEnd(Consumer<Runnable> work) {
        this.<Boolean>await(done -> work.accept(() -> done.accept(true)));
    }

    /** For work that ends with null if it has succeeded. */
    Optional<String> awaitProblem(Consumer<Consumer<@Nullable String>> work) {
        return await(done -> work.accept(problem -> done.accept(Optional.ofNullable(problem))));
    }

    /** Runs work that calls back once on the loop. The result fails if the loop stops first. */
    <T> CompletableFuture<T> start(Consumer<Consumer<T>> work) {
        var result = new CompletableFuture<T>();
        loop.execute(() -> work.accept(result::complete));
        return CompletableFuture.anyOf(result, stopped).thenApply(first -> result.join());
    }

    @Override
    public void close() {
        loop.close();
        addresses.close();
        stopped.cancel(false);
    }
}
