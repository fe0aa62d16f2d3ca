package dev.tidepool.cli.admin;

import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.gossip.Pull;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.transport.KernelRandom;
import dev.tidepool.transport.LinkFilter;
import dev.tidepool.transport.Obstacles;
import dev.tidepool.transport.Party;
import dev.tidepool.transport.Transport;
import dev.tidepool.wire.Writable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A command's event loop and socket, and the ways to wait for them from another thread. */
final class Connection implements AutoCloseable {
    private static final long POLL_MS = 100;

    final ClusterFile cluster;
    final Rpc rpc;
    final RosterEditor editor;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final EventLoop loop;
    final AddressBook addresses;
    private final Transport transport;

    Connection(ClusterFile cluster) throws IOException {
        this.cluster = cluster;
        loop = EventLoop.start("operator", stopped::completeExceptionally);
        addresses = AddressBook.of(cluster);
        transport = Transport.open(loop, new InetSocketAddress(0), cluster, addresses);
        Party party = transport.client(null);
        rpc = loop.call(() -> new Rpc(party, loop, new KernelRandom()));
        editor = loop.call(() -> new RosterEditor(rpc, cluster.seedIds(), this::meet));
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
        long deadlineNs = System.nanoTime() + timeout.toNanos();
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
            if (System.nanoTime() - deadlineNs > 0) {
                throw new CommandFailure(
                        Exit.NOT_APPLIED,
                        "after " + timeout.toSeconds() + " s, these nodes do not " + what + ": "
                                + left.stream().map(NodeInfo::name).collect(Collectors.joining(", ")));
            }
            Thread.sleep(POLL_MS);
        }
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
