package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.AcceptorService;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.retry.DroppedReceipts;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.Leaders;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimWorld;
import dev.tidepool.wire.Writable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** A volume with primary "east" and secondary "west", on nodes 1 to 7, with spare nodes 8 to 14. */
final class OneCell extends SimWorld {
    static final long CELL = 42;
    static final VolumeRecord FIRST = new VolumeRecord(1, "east", "west");
    static final long TIMEOUT_NS = 10 * Scheduler.SECOND;

    final Map<Integer, MemoryStore> disks = new HashMap<>();
    private final Map<Integer, SimHost> hosts = new HashMap<>();
    private final Path path;
    private final Services moreServices;
    private final Client operator;
    private final Location firstLocation;
    private final long seed;
    private int lastClient = 100;
    private int starts;

    /** The protocol level that the members have heard of. */
    IntSupplier level = () -> Protocol.LATEST;

    interface Services {
        void start(Replicas replicas, MemoryStore disk, Dispatcher dispatcher);
    }

    /** How clients' requests are decided. */
    enum Path {
        /** They propose, as an operator's tool does, and a gateway below level 7. The cell is not anchored. */
        PROPOSER,
        /** A member leads, in two phases, as below level 7. */
        LEADER,
        ANCHOR
    }

    OneCell(long seed) {
        this(seed, Path.ANCHOR);
    }

    OneCell(long seed, Path path) {
        this(seed, path, (replicas, disk, dispatcher) -> {});
    }

    OneCell(long seed, Path path, Services moreServices) {
        super(seed);
        this.seed = seed;
        this.path = path;
        this.moreServices = moreServices;
        IntStream.rangeClosed(1, 14).forEach(node -> start(node, new MemoryStore(node)));
        firstLocation = new Location(CELL, 0, List.of(1, 2, 3, 4, 5, 6, 7));
        operator = proposer();
        CellState first =
                CellState.first(CELL, seats(firstLocation.nodes(), new Offer(List.of(CELL), List.of())), "v", FIRST);
        install(path == Path.ANCHOR ? first.anchored() : first);
    }

    void start(int node, MemoryStore disk) {
        SimHost host = network.start(node);
        var dispatcher = new Dispatcher(host, host, random.split());
        var replicas = new Replicas(node, disk);
        var acceptor = new Acceptor(disk, replicas);
        new AcceptorService(acceptor, replicas).serve(dispatcher);
        var receipts = new DroppedReceipts(replicas, disk, () -> level.getAsInt());
        receipts.serve(dispatcher);
        // Its own random numbers leave those of the members and clients as they are without it.
        var rpc = new Rpc(host, host, new SplittableRandom(seed + 1_000L * ++starts));
        if (path == Path.ANCHOR) {
            Leaders.serveWithAnchor(replicas, acceptor, receipts, rpc, dispatcher);
        } else {
            Leaders.serve(replicas, acceptor, receipts, rpc, dispatcher);
        }
        new Seating(disk, replicas).serve(dispatcher);
        moreServices.start(replicas, disk, dispatcher);
        disks.put(node, disk);
        hosts.put(node, host);
    }

    SimHost host(int node) {
        return hosts.get(node);
    }

    void kill(int... nodes) {
        IntStream.of(nodes).forEach(node -> hosts.get(node).kill());
    }

    /** The node's disk as it is now, as a later boot would find it. */
    MemoryStore snapshot(int node, Standing standing) {
        return disks.get(node).reopened(random.nextInt() | 1 << 20, standing);
    }

    void reboot(Standing standing, int... nodes) {
        IntStream.of(nodes).forEach(node -> start(node, snapshot(node, standing)));
    }

    /** Gives the cell new seats on these nodes. */
    void moveTo(Integer... nodes) {
        CellState before = ((Outcome.Answered) operator.run(Transaction.READ)).state();
        List<Seat> seats = seats(List.of(nodes), new Offer(List.of(), List.of(before)));
        Outcome outcome = operator.run(new Action.Reseat(new Membership(before.generation() + 1, seats)));
        install(((Outcome.Answered) outcome).state());
    }

    private List<Seat> seats(List<Integer> nodes, Offer offer) {
        return nodes.stream()
                .map(node -> operator.ask(node, Consensus.OFFER, offer)
                        .seats()
                        .get(0)
                        .orElseThrow())
                .toList();
    }

    private void install(CellState state) {
        state.membership().nodes().forEach(node -> operator.ask(node, Consensus.INSTALL, new Install(List.of(state))));
    }

    /** A client that knows where the cell was created, and its first record. */
    Client client() {
        return new Client(++lastClient, path == Path.PROPOSER);
    }

    /** It sees whole states. */
    Client proposer() {
        return new Client(++lastClient, true);
    }

    final class Client {
        final int id;
        final SimHost host;
        final Rpc rpc;
        final Submitter driver;
        final Route route = new Route("v", firstLocation, FIRST);

        private Client(int id, boolean proposes) {
            this.id = id;
            host = network.start(id);
            rpc = rpc(host);
            driver = proposes ? new Driver(rpc, (lost, priority) -> {}) : Callers.on(rpc);
        }

        void submit(Action action, Consumer<Outcome> done) {
            submit(Request.of(action, TIMEOUT_NS), done);
        }

        void submit(Request request, Consumer<Outcome> done) {
            driver.submit(route, request, done);
        }

        void submit(Route other, Action action, Consumer<Outcome> done) {
            driver.submit(other, Request.of(action, TIMEOUT_NS), done);
        }

        Outcome run(Action action) {
            return run(Request.of(action, TIMEOUT_NS));
        }

        Outcome run(Request request) {
            return await(done -> driver.submit(route, request, done));
        }

        <Q extends Writable, R extends Writable> R ask(int node, Method<Q, R> method, Q request) {
            return await(done -> rpc.ask(List.of(node), method, Priority.CLIENT, request, TIMEOUT_NS, done));
        }

        /** No other member takes part in its requests. A leader would ask them all, so the nodes lose each other too. */
        void reachOnly(Integer... nodes) {
            network.cut(from -> from == id, to -> !List.of(nodes).contains(to));
            if (path != Path.PROPOSER) {
                network.cut(hosts::containsKey, hosts::containsKey);
            }
        }

        <T> T await(Consumer<Consumer<T>> start) {
            return answersWithin(2 * TIMEOUT_NS, start).get(0);
        }
    }
}
