package dev.tidepool.sim.fleet;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.member.Replicas;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * The worst that a start on an empty disk can do to a cell that is in order. One caller writes to a quorum with the
 * real disk, and another to a quorum with the empty one. The two share no other member, and no swap comes between them.
 */
final class Unmounting {
    private static final long VOTES_WITHIN_NS = 3 * SECOND;

    private final World world;
    private final Cluster cluster;
    private final CellState cell;
    private final Machine machine;

    /** The other members of the two quorums. */
    private final List<Integer> withReal;

    private final List<Integer> withEmpty;

    private Unmounting(World world, Cluster cluster, CellState cell) {
        this.world = world;
        this.cluster = cluster;
        this.cell = cell;
        List<Integer> members = world.pick(Seat.PER_CELL, cell.membership().nodes());
        machine = cluster.machine(members.get(0));
        withReal = members.subList(1, Seat.MAJORITY);
        withEmpty = members.subList(Seat.MAJORITY, Seat.PER_CELL);
    }

    /** Each task is a caller of its own, which writes and reads, and may go unanswered. */
    static void strike(World world, Cluster cluster, CellState cell, Runnable first, Runnable second) {
        world.trace.note("UNMOUNTING");
        var unmounting = new Unmounting(world, cluster, cell);
        int node = unmounting.machine.id;
        // No other member can drive a swap, as each reaches only this node.
        Runnable reunite =
                world.wires.cut(from -> from != node && cluster.isNode(from), to -> to != node && cluster.isNode(to));
        if (world.chance(0.5)) {
            unmounting.loseRealDisk(first, second);
        } else {
            unmounting.bringRealDiskBack(first, second);
        }
        reunite.run();
    }

    private void loseRealDisk(Runnable first, Runnable second) {
        callThrough(withReal, () -> withoutDecisions(first));
        machine.replaceWithEmptyDisk();
        if (awaitRefill()) {
            world.reach("unmounting: a voter was refilled");
        }
        callThrough(withEmpty, second);
    }

    private void bringRealDiskBack(Runnable first, Runnable second) {
        Runnable remount = machine.replaceWithEmptyDisk();
        if (awaitRefill()) {
            world.reach("unmounting: the real disk returned after a refill");
        }
        callThrough(withEmpty, first);
        callThrough(withReal, () -> {
            remount.run();
            world.runFor(VOTES_WITHIN_NS);
            second.run();
        });
    }

    /** The node reaches one member of the other quorum, which is just enough, or else none. */
    private boolean awaitRefill() {
        Runnable mend = world.wires.isolate(withReal.subList(world.chance(0.8) ? 1 : 0, withReal.size())::contains);
        Replicas replicas = cluster.node(machine.id).replicas();
        boolean refilled =
                world.runUntil(() -> replicas.fills().in(cell).of(machine.id).seated(), VOTES_WITHIN_NS);
        mend.run();
        return refilled;
    }

    private void callThrough(List<Integer> members, Runnable caller) {
        List<Runnable> cuts = List.of(
                world.wires.isolate((members.equals(withReal) ? withEmpty : withReal)::contains),
                world.wires.cut(cluster::isNode, cluster::isNode));
        caller.run();
        cuts.forEach(Runnable::run);
    }

    /** The caller is cut off as it announces its first decision, so only the votes hold that. */
    private void withoutDecisions(Runnable caller) {
        var announcers = new ArrayList<Integer>();
        world.wires.watch(packet -> {
            if (announcers.isEmpty() && packet.asks(Consensus.DECIDE) && !cluster.isNode(packet.from())) {
                announcers.add(packet.from());
            }
        });
        Runnable mend = world.wires.cut(announcers::contains, cluster::isNode);
        caller.run();
        mend.run();
    }
}
