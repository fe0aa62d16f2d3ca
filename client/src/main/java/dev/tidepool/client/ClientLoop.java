package dev.tidepool.client;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.env.Pauses;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.roster.NodeDirectory;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.EventLoop;
import dev.tidepool.transport.KernelRandom;
import dev.tidepool.transport.Obstacles;
import dev.tidepool.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A thread, a socket and the list of nodes. A client has its own unless it is given one to share, as a load generator
 * does with thousands of clients. Those still have their own sessions, packets and locations.
 */
public final class ClientLoop implements AutoCloseable {

    private final KernelRandom random = new KernelRandom();
    private final Set<Pending> clients = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final List<Runnable> addressListeners = new CopyOnWriteArrayList<>();
    private final Set<String> ignored = new ConcurrentSkipListSet<>();
    private final AccessFile cluster;
    private final EventLoop loop;
    private final Transport transport;
    private final Rpc rpc;
    private final NodeDirectory directory;
    private final GivenSeeds seeds;
    private long nextObstacleLogNs;
    private boolean failedBefore;

    private ClientLoop(AccessFile cluster, InetSocketAddress bind, Map<String, String> lastFound) throws IOException {
        this.cluster = cluster;
        loop = EventLoop.start("tidepool-client", this::failed);
        AddressBook addresses = AddressBook.of(cluster, lastFound);
        try {
            transport = Transport.open(loop, bind, cluster, addresses);
        } catch (IOException e) {
            loop.close();
            addresses.close();
            throw e;
        }
        rpc = new Rpc(transport.client(null), loop, random);
        rpc.refusals().onNews(ClientLog::refused);
        directory = new NodeDirectory(rpc, cluster.seedIds(), this::learnAddress);
        directory.followRemovals(addresses::ban);
        seeds = new GivenSeeds(rpc, addresses, directory, cluster.seedIds());
        directory.alsoAsk(seeds::strangers);
        nextObstacleLogNs = loop.nowNs();
    }

    /** Returns at once, and fetches the list of nodes in the background. */
    public static ClientLoop open(AccessFile cluster) throws IOException {
        return open(cluster, new InetSocketAddress(0));
    }

    public static ClientLoop open(AccessFile cluster, InetSocketAddress bind) throws IOException {
        return open(cluster, bind, Map.of());
    }

    static ClientLoop open(AccessFile cluster, InetSocketAddress bind, Map<String, String> lastFound)
            throws IOException {
        var opened = new ClientLoop(cluster, bind, lastFound);
        opened.loop.execute(() -> opened.directory.start(() -> opened.ready.completeAsync(() -> null, Crew.SHARED)));
        return opened;
    }

    /** Completes when the list of nodes has first been fetched. It has no timeout of its own. */
    public CompletableFuture<Void> ready() {
        return ready.copy();
    }

    /** Completes when the loop has been closed, or exceptionally if a bug has ended it. */
    public CompletableFuture<Void> stopped() {
        return stopped.copy();
    }

    /** Waits for what the loop is to complete, and throws if the loop ends first. */
    public <T> T await(CompletableFuture<T> result) {
        CompletableFuture.anyOf(result, stopped).join();
        if (!result.isDone()) {
            throw new IllegalStateException("the client was closed");
        }
        return result.join();
    }

    public AccessFile cluster() {
        return cluster;
    }

    public EventLoop eventLoop() {
        return loop;
    }

    public Transport transport() {
        return transport;
    }

    /** For tools that speak to nodes themselves. It has no link filter. Use it only on the loop. */
    public Rpc rpc() {
        return rpc;
    }

    /** Use it only on the loop. */
    public NodeDirectory directory() {
        return directory;
    }

    /** Closes every client on this loop too. */
    @Override
    public void close() {
        loop.close();
        release();
    }

    /** Runs the task on the loop, after those handed over before it. Once the loop has stopped, it does nothing. */
    void run(Runnable task) {
        run(task, false);
    }

    /** An urgent task from another thread waits only for other urgent ones. */
    void run(Runnable task, boolean urgent) {
        try {
            if (loop.isCurrent()) {
                loop.soon(task);
            } else if (urgent) {
                loop.executeFirst(task);
            } else {
                loop.execute(task);
            }
        } catch (RejectedExecutionException e) {
            if (!loop.isClosed()) {
                throw e;
            }
        }
    }

    /** Looks for a cause, other than their being down, why nodes do not answer. {@code done} hears sentences, on the loop. */
    public void seekObstacles(Consumer<List<String>> done) {
        run(() -> {
            List<Integer> nodes = nodesToAsk();
            Collections.rotate(nodes, random.nextInt(nodes.size()));
            Obstacles.seek(transport, rpc, nodes, done);
        });
    }

    /** One lack of a majority is left to its caller. If they go on, their cause is logged. Use it only on the loop. */
    Reply note(Reply reply) {
        if ((reply instanceof Reply.NotApplied failed && failed.reason() == Reply.Reason.NO_MAJORITY)
                || (reply instanceof Reply.Unknown unknown && unknown.reason() == Reply.Reason.NO_MAJORITY)) {
            sawNoMajority();
        }
        return reply;
    }

    private void sawNoMajority() {
        if (failedBefore && loop.nowNs() - nextObstacleLogNs >= 0) {
            nextObstacleLogNs = loop.nowNs() + Pauses.REPORT_AGAIN_NS;
            seekObstacles(found -> found.forEach(line -> ClientLog.log(System.Logger.Level.WARNING, line)));
        }
        failedBefore = true;
    }

    /** Use it only on the loop. */
    public Inventory newInventory(Rpc clientsOwn) {
        return newInventory(clientsOwn, Inventory::new);
    }

    public Inventory newInventory(Rpc clientsOwn, Inventory.Maker maker) {
        Supplier<List<NodeInfo>> nodes = () -> directory.loaded() ? directory.nodes() : List.of();
        return maker.make(clientsOwn, Contacts.of(directory, null), nodes, cluster.seedIds(), this::learnAddress);
    }

    Creations newCreations(Rpc clientsOwn) {
        return new Creations(clientsOwn, this::nodesToAsk);
    }

    /** Addresses are in use before the whole list is fetched, and until then any seed may be missing from it. */
    List<ClusterFile.Seed> knownNodes() {
        var byName = new LinkedHashMap<String, ClusterFile.Seed>();
        if (!directory.loaded()) {
            cluster.seeds().forEach(seed -> byName.put(seed.name(), seed));
        }
        for (NodeInfo node : directory.nodes()) {
            if (transport.addresses().has(node.id())) {
                byName.put(node.name(), new ClusterFile.Seed(node.name(), node.address()));
            }
        }
        return List.copyOf(byName.values());
    }

    void takeNodes(AccessFile latest) {
        ignore(latest.removed());
        run(() -> seeds.take(latest.seeds()));
    }

    /** From now on, these removed nodes are neither asked nor heard. */
    void ignore(Collection<String> names) {
        names.forEach(name -> transport.addresses().ban(NodeInfo.idOf(name)));
        ignored.addAll(names);
    }

    /** The names of all such nodes, in order. Use it only on the loop. */
    List<String> ignoredNodes() {
        ignore(directory.removedNodes());
        return List.copyOf(ignored);
    }

    /** Use it only on the loop. */
    List<Integer> nodesToAsk() {
        var nodes = new ArrayList<>(directory.loaded() ? directory.nodeIds() : cluster.seedIds());
        nodes.addAll(seeds.strangers());
        return nodes;
    }

    /** The listener runs on the loop, whenever a node is new or has moved. */
    void onNewAddress(Runnable listener) {
        addressListeners.add(listener);
    }

    void enrol(Pending client) {
        clients.add(client);
        if (loop.isClosed()) {
            client.close();
        }
    }

    void withdraw(Pending client) {
        clients.remove(client);
    }

    private void learnAddress(NodeInfo node) {
        transport.addresses().put(node.id(), node.address());
        addressListeners.forEach(Runnable::run);
    }

    private void failed(Throwable bug) {
        ClientLog.log(System.Logger.Level.ERROR, "The Tidepool client has stopped, and must be opened again", bug);
        stopped.completeExceptionally(bug);
        release();
    }

    private void release() {
        transport.addresses().close();
        clients.forEach(Pending::close);
        ready.cancel(false);
        stopped.complete(null);
    }
}
