package dev.tidepool.catalog;

import static org.junit.jupiter.api.Assertions.*;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Founder;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.faults.Freezer;
import dev.tidepool.health.LoadGauge;
import dev.tidepool.health.Pacer;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.AcceptorService;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.retry.DroppedReceipts;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.testing.Leaders;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimWorld;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Simulated nodes that serve consensus, the roster and the catalog. Nothing repairs or tidies unless a test does. */
final class World extends SimWorld {
    static final long TIMEOUT_NS = 10 * Scheduler.SECOND;

    final List<NodeInfo> nodes = new ArrayList<>();
    final List<Integer> ids = new ArrayList<>();
    final Map<Integer, Member> members = new LinkedHashMap<>();
    final Map<String, Site> servers = new LinkedHashMap<>();
    boolean frozen;
    private int clients;

    record Member(SimHost host, Store store, Replicas replicas, Roster roster, Catalog catalog) {}

    record Client(int id, SimHost host, Rpc rpc) {}

    /** Three zones of two racks, and a server named after each rack: s0 to s5. */
    World(long seed, int nodeCount) {
        super(seed);
        for (int i = 0; i < nodeCount; i++) {
            var site = new Site("z" + i % 6 / 2, "r" + i % 6);
            servers.put("s" + i % 6, site);
            nodes.add(new NodeInfo("n" + i, site, "m" + i, "127.0.0.1:" + (7000 + i)));
            ids.add(nodes.get(i).id());
        }
        nodes.forEach(node -> start(node, new MemoryStore(1)));
    }

    static World founded(long seed, int nodeCount, int shards) {
        var world = new World(seed, nodeCount);
        assertEquals("", world.found(world.client(), shards));
        world.clock.runFor(5 * Scheduler.SECOND);
        return world;
    }

    void restartAs(int index, NodeInfo changed) {
        nodes.set(index, changed);
        start(changed, member(changed.id()).store());
    }

    private void start(NodeInfo node, Store store) {
        SimHost host = network.start(node.id());
        var rpc = rpc(host);
        var dispatcher = new Dispatcher(host, host, random.split());
        var replicas = new Replicas(node.id(), store);
        var acceptor = new Acceptor(store, replicas);
        new AcceptorService(acceptor, replicas).serve(dispatcher);
        Leaders.serve(replicas, acceptor, new DroppedReceipts(replicas, store, () -> Protocol.LATEST), rpc, dispatcher);
        new Seating(store, replicas).serve(dispatcher);
        var roster = new Roster(node, ids.subList(0, 3), store, store, rpc, dispatcher);
        var driver = new Driver(rpc, (route, priority) -> {});
        var catalog = new Catalog(
                roster,
                replicas,
                driver,
                rpc,
                dispatcher,
                new Pacer(host, random.split(), new LoadGauge(), dispatcher.waves()),
                this::nowUs);
        Freezer.attach(catalog, replicas, host, () -> frozen);
        roster.start();
        members.put(node.id(), new Member(host, store, replicas, roster, catalog));
    }

    long nowUs() {
        return 1_800_000_000_000_000L + clock.nowNs() / 1_000;
    }

    Member member(int node) {
        return Objects.requireNonNull(members.get(node));
    }

    RosterView roster() {
        return member(ids.get(0)).roster().view();
    }

    Location shard(int number) {
        return Objects.requireNonNull(roster().shard(number));
    }

    Client client() {
        SimHost host = network.start(- ++clients);
        return new Client(-clients, host, rpc(host));
    }

    Founder founder(Client client) {
        return new Founder(client.rpc(), ids.subList(0, 3), node -> {});
    }

    /** Returns the problem, or the empty text. */
    String found(Client client, int shards) {
        return await(done -> founder(client)
                .found(nodes, servers, shards, problem -> done.accept(Objects.requireNonNullElse(problem, ""))));
    }

    Creator creator(Client client) {
        return new Creator(client.rpc(), roster());
    }

    Volumes volumes(Client client) {
        return new Volumes(client.rpc(), Contacts.among(() -> ids, roster()::node, servers.get("s0")));
    }

    Volumes volumes() {
        return volumes(client());
    }

    Creation create(String name) {
        return await(done -> creator(client()).create(new NewVolume(name, "s0", "s1"), done));
    }

    Route created(String name) {
        Creation creation = create(name);
        assertEquals(Creation.Status.CREATED, creation.status(), creation.problem());
        return Objects.requireNonNull(creation.route());
    }

    static List<NewVolume> some(int count) {
        var volumes = new ArrayList<NewVolume>();
        for (int i = 0; i < count; i++) {
            volumes.add(new NewVolume("vol-" + i, "s" + i % 6, "s" + (i + 1) % 6));
        }
        return volumes;
    }

    List<Creation> createAll(List<NewVolume> volumes) {
        var results = new TreeMap<Integer, Creation>();
        Creator.Listener listener = (position, creation) -> assertNull(results.put(position, creation));
        await(done -> creator(client()).createAll(volumes, Creator.Share.ALL, listener, () -> done.accept(true)));
        assertEquals(volumes.size(), results.size());
        return List.copyOf(results.values());
    }

    Outcome run(Volumes volumes, String name, Request request) {
        return await(done -> volumes.submit(name, request, done));
    }

    Outcome run(Volumes volumes, String name, Action action) {
        return run(volumes, name, Request.of(action, TIMEOUT_NS));
    }

    Outcome.Answered answer(Volumes volumes, String name, Action action) {
        return assertInstanceOf(Outcome.Answered.class, run(volumes, name, action));
    }

    CatalogEntry entry(String name) {
        CatalogReply<Entries> reply =
                await(done -> volumes().catalog().lookUp(List.of(name), true, Priority.CLIENT, TIMEOUT_NS, done));
        return Objects.requireNonNull(reply.answer()).first();
    }

    /** Runs an action on a cell, with no help from the catalog. */
    CellState drive(Route route, Action action) {
        var driver = new Driver(client().rpc(), (lost, priority) -> {});
        Outcome outcome = await(done -> driver.submit(route, Request.of(action, TIMEOUT_NS), done));
        return assertInstanceOf(Outcome.Answered.class, outcome).state();
    }

    /** Moves a cell to 7 other nodes, and leaves no forwarding pointer behind. */
    Location moveAway(String name, Location from) {
        var route = new Route(name, from, null);
        CellState state = drive(route, Transaction.READ);
        Rpc rpc = client().rpc();
        var seats = new ArrayList<Seat>();
        for (int node : ids) {
            if (seats.size() < Seat.PER_CELL && !from.nodes().contains(node)) {
                var offer = new Offer(List.of(), List.of(state));
                seats.add(ask(rpc, node, Consensus.OFFER, offer).seats().get(0).orElseThrow());
            }
        }
        CellState moved = drive(route, new Action.Reseat(new Membership(state.generation() + 1, seats)));
        seats.forEach(seat -> ask(rpc, seat.node(), Consensus.INSTALL, new Install(List.of(moved))));
        dropSeats(from);
        return moved.location();
    }

    void dropSeats(Location location) {
        location.nodes().forEach(node -> member(node).replicas().drop(location.cell()));
    }

    /** One state of each volume's cell that any node holds, named or not. */
    Collection<CellState> cells() {
        var states = new TreeMap<Long, CellState>();
        for (Member member : members.values()) {
            member.store().scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (cell, row) -> {
                CellState state = Replica.decode(row).state();
                if (state != null && !state.isSystem()) {
                    states.put(cell, state);
                }
            });
        }
        return states.values();
    }

    CatalogClient.Fate settle(CellState state) {
        return await(done ->
                volumes().catalog().settle(state, Priority.BACKGROUND, TIMEOUT_NS, (fate, named) -> done.accept(fate)));
    }

    private <Q extends Writable, R extends Writable> R ask(Rpc rpc, int node, Method<Q, R> method, Q request) {
        return await(done -> rpc.ask(
                List.of(node),
                method,
                Priority.CLIENT,
                request,
                TIMEOUT_NS,
                reply -> done.accept(Objects.requireNonNull(reply))));
    }

    <T> T await(Consumer<Consumer<T>> call) {
        List<T> results = answersWithin(600 * Scheduler.SECOND, call);
        assertEquals(1, results.size());
        return results.get(0);
    }
}
