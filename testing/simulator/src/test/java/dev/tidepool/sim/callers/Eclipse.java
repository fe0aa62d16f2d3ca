package dev.tidepool.sim.callers;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * Up to three members of a volume miss a bar or a revocation. They hear neither the command nor other nodes, but still
 * hear servers. Once the command has ended, three of the other members go silent, so that every quorum needs them.
 */
final class Eclipse {
    static final long LONGEST_NS = 30 * SECOND;

    private final World world;
    private final List<Integer> unaware;
    private final List<Integer> informed;
    private final List<Runnable> cuts = new ArrayList<>();
    private boolean ended;

    Eclipse(Scene scene, int command, String name) {
        world = scene.world;
        List<Integer> members = world.pick(
                Seat.PER_CELL, scene.tenures.newest(name).membership().nodes());
        unaware = members.subList(0, world.pick(List.of(1, 2, 3, 3)));
        informed = members.subList(Seat.MAJORITY, Seat.PER_CELL);
        world.trace.note("FAULT %s hear only servers", unaware);
        cuts.add(world.wires.cut(
                from -> from == command || (scene.nodes.contains(from) && !unaware.contains(from)), unaware::contains));
        cuts.add(world.wires.drop(packet -> packet.asks(StepBatch.METHOD))); // Or repair would soon take their seats.
        world.clock.after(LONGEST_NS, this::end);
    }

    /** For this long only the unaware get to vote, so that the command can find no trace of what was proposed. */
    void hideVotes(long durationNs) {
        world.clock.after(
                durationNs,
                world.wires.drop(packet -> packet.asks(Consensus.ACCEPT) && !unaware.contains(packet.to())));
    }

    void commandEnded() {
        if (!ended) {
            world.trace.note("FAULT %s go silent", informed);
            world.reach("fault: a quorum needs members that missed a command");
            cuts.add(world.wires.isolate(informed::contains));
            world.clock.after(world.anyScale(SECOND / 2, 4 * SECOND), this::end);
        }
    }

    boolean hasEnded() {
        return ended;
    }

    private void end() {
        ended = true;
        cuts.forEach(Runnable::run);
    }
}
