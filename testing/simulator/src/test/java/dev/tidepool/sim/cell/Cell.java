package dev.tidepool.sim.cell;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.AcceptorService;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Seating;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.check.OrderJudge;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import dev.tidepool.testing.Leaders;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The machines that one cell lives on, running only the members' side of consensus. */
final class Cell {
    static final long ID = 42;
    private static final long CREATION_NS = 10 * Scheduler.SECOND;
    private static final int CREATOR = 99;

    final List<Machine> machines = new ArrayList<>();
    /** Pairs of a machine and a server that it takes for barred. */
    final Set<Map.Entry<Integer, String>> bars = new HashSet<>();

    final OrderJudge order = new OrderJudge();

    private final World world;
    private final Chronicle chronicle;
    private final Map<Integer, Replicas> replicas = new HashMap<>();

    private @Nullable CellState published;

    Cell(World world, Chronicle chronicle, int machineCount) {
        this.world = world;
        this.chronicle = chronicle;
        chronicle.listen(order);
        for (int id = 1; id <= machineCount; id++) {
            machines.add(new Machine(world, id, this::serve));
        }
        machines.forEach(Machine::start);
    }

    private Trust serve(Wires.Port port, Store store) {
        var dispatcher = new Dispatcher(port, port.loop, world.random.split());
        var held = new Replicas(port.id, store);
        held.bars().follow(server -> bars.contains(Map.entry(port.id, server)));
        var acceptor = new Acceptor(store, held);
        new AcceptorService(acceptor, held).serve(dispatcher);
        new Seating(store, held).serve(dispatcher);
        Leaders.serveWithAnchor(held, acceptor, store, port.newRpc(), dispatcher);
        chronicle.watch(held);
        replicas.put(port.id, held);
        return store;
    }

    /** Seats the first 7 machines. Up to 3 of them miss the install, as when a creator dies. */
    CellState create(VolumeRecord record) {
        Rpc rpc = world.wires.start(CREATOR).newRpc();
        var seats = new ArrayList<Seat>();
        for (int node = 1; node <= Seat.PER_CELL; node++) {
            seats.add(ask(rpc, node, Consensus.OFFER, new Offer(List.of(ID), List.of()))
                    .seats()
                    .get(0)
                    .orElseThrow());
        }
        CellState first = CellState.first(ID, seats, "volume", record);
        if (world.chance(0.8)) {
            first = first.anchored();
        }
        for (Seat seat : world.pick(world.pick(List.of(4, 6, 7, 7)), seats)) {
            ask(rpc, seat.node(), Consensus.INSTALL, new Install(List.of(first)));
        }
        return first;
    }

    private <Q extends Writable, R extends Writable> R ask(Rpc rpc, int node, Method<Q, R> method, Q request) {
        return world.await(
                method.name(),
                CREATION_NS,
                done -> rpc.ask(List.of(node), method, Priority.CLIENT, request, CREATION_NS, done));
    }

    Machine machine(int id) {
        return machines.get(id - 1);
    }

    List<Integer> ids() {
        return machines.stream().map(machine -> machine.id).toList();
    }

    /** What a running machine holds of the cell. */
    @Nullable
    Replica replica(int node) {
        return machine(node).isUp() ? replicas.get(node).get(ID) : null;
    }

    /** The later of this state and the last settled move, which a catalog would have by now. */
    CellState orPublished(CellState known) {
        return published != null && published.generation() > known.generation() ? published : known;
    }

    /** Publishes a settled move, after which some former members forget the cell. */
    void tidy(CellState settled) {
        if (published == null || published.generation() < settled.generation()) {
            published = settled;
        }
        for (Machine machine : machines) {
            Replica replica = replica(machine.id);
            boolean former = replica != null
                    && replica.grants().isEmpty()
                    && replica.state().generation() <= settled.generation();
            if (former && world.chance(0.5)) {
                world.reach("mover: a former member forgot the cell");
                replicas.get(machine.id).drop(ID);
            }
        }
    }

    /** How far a running machine can be trusted with a seat. */
    Standing standing(Seat seat) {
        return machine(seat.node()).standing(ID, seat);
    }
}
