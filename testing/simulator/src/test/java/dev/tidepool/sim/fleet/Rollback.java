package dev.tidepool.sim.fleet;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The worst that one old disk can do to a cell that is in order. A write reaches only that disk and three others, unseen
 * by any witness. The disk then forgets it, and a caller who missed the write reaches only the rest.
 */
final class Rollback {
    private static final long VOTES_WITHIN_NS = 3 * SECOND;

    private Rollback() {}

    /** Each task is a caller of its own, which writes and reads, and may go unanswered. */
    static void strike(World world, Cluster cluster, CellState cell, Runnable first, Runnable second) {
        world.trace.note("ROLLBACK");
        List<Integer> members = world.pick(Seat.PER_CELL, cell.membership().nodes());
        Machine old = cluster.machine(members.get(0));
        IntPredicate holders = members.subList(1, Seat.MAJORITY)::contains;
        IntPredicate laggards = members.subList(Seat.MAJORITY, Seat.PER_CELL)::contains;

        world.runFor(world.random.nextLong(SECOND));
        // A disk that is to rejoin gets a fourth partner, which hears from nobody else.
        boolean rejoins = world.chance(0.6);
        boolean cloned = world.chance(0.4);
        int fourth = rejoins ? members.get(cloned ? Seat.MAJORITY : 1) : old.id;
        Runnable unhide = world.wires.drop(packet ->
                packet.from() == old.id && cluster.isNode(packet.to()) && !(rejoins && isOfRejoining(packet)));
        Runnable bringLaggardsBack = isolate(world, laggards, Set.copyOf(List.of(old.id, fourth)));
        old.backUp();
        Runnable goBack = cloned ? old.replaceWithClone() : () -> old.restore(true);
        world.runFor(world.random.nextLong(VOTES_WITHIN_NS));
        noteIfRejoined(world, cluster, old, cell, "rollback: the clone rejoined");
        first.run();

        Runnable bringHoldersBack = isolate(world, holders, Set.copyOf(List.of(old.id, fourth)));
        goBack.run();
        if (!rejoins || world.chance(0.3)) {
            unhide.run();
        }
        bringLaggardsBack.run();
        world.runFor(world.random.nextLong(VOTES_WITHIN_NS));
        noteIfRejoined(world, cluster, old, cell, "rollback: the old disk rejoined");
        second.run();
        unhide.run();
        bringHoldersBack.run();
        world.reach(cloned ? "rollback: the original woke" : "rollback: restored");
    }

    /** No tick is among them, and nothing that would tell an original of its clone. */
    private static boolean isOfRejoining(Wires.Packet packet) {
        return (packet.isRequest() && packet.bytes()[0] == MethodCode.WITNESS_ASK.code)
                || (packet.asks(SyncRequest.METHOD)
                        && !SyncRequest.read(packet.requestBody()).claims().isEmpty());
    }

    private static Runnable isolate(World world, IntPredicate side, Set<Integer> stillLinked) {
        return world.wires.drop(packet -> side.test(packet.from()) != side.test(packet.to())
                && !(stillLinked.contains(packet.from()) && stillLinked.contains(packet.to())));
    }

    private static void noteIfRejoined(
            World world, Cluster cluster, Machine machine, CellState cell, String situation) {
        Replicas replicas = cluster.node(machine.id).replicas();
        ReplicaRow row = replicas.row(cell.cell());
        if (row != null
                && row.seat() != null
                && replicas.standing(row)
                        != replicas.trust()
                                .standing(row.seat().incarnation(), row.seat().serial())) {
            world.reach(situation);
        }
    }
}
