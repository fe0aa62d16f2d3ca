package dev.tidepool.sim.fleet;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.World;
import java.util.List;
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
        Runnable unhide = world.wires.cut(from -> from == old.id, cluster::isNode);
        Runnable bringLaggardsBack = world.wires.isolate(laggards);
        old.backUp();
        boolean cloned = world.chance(0.3);
        Runnable goBack = cloned ? old.replaceWithClone() : () -> old.restore(true);
        world.runFor(world.random.nextLong(VOTES_WITHIN_NS));
        first.run();

        Runnable bringHoldersBack = world.wires.isolate(holders);
        goBack.run();
        unhide.run();
        bringLaggardsBack.run();
        world.runFor(world.random.nextLong(VOTES_WITHIN_NS));
        second.run();
        bringHoldersBack.run();
        world.reach(cloned ? "rollback: the original woke" : "rollback: restored");
    }
}
