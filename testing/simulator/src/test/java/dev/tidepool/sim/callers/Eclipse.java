package dev.tidepool.sim.callers;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.anchor.Bundles;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Up to three members of a volume miss a bar or a revocation. They hear servers and the rounds of leaders, but nothing
 * else of other nodes or of the command. Once the command has ended, three of the other members go silent, so that every quorum needs them.
 */
final class Eclipse {
    static final long LONGEST_NS = 30 * SECOND;

    private final World world;
    private final List<Integer> unaware;
    private final List<Integer> informed;
    private final List<Runnable> cuts = new ArrayList<>();
    private final Set<Long> rounds = new HashSet<>();
    private boolean ended;

    Eclipse(Scene scene, int command, String name) {
        world = scene.world;
        Membership seats = scene.tenures.newest(name).membership();
        List<Integer> members = world.pick(Seat.PER_CELL, seats.nodes());
        if (world.chance(0.5)) {
            Collections.swap(members, 0, members.indexOf(seats.anchor().node()));
        }
        unaware = members.subList(0, world.pick(List.of(1, 2, 3, 3)));
        informed = members.subList(Seat.MAJORITY, Seat.PER_CELL);
        world.trace.note("FAULT %s hear only servers and rounds", unaware);
        cuts.add(world.wires.drop(packet -> !isOfRound(packet)
                && unaware.contains(packet.to())
                && scene.nodes.contains(packet.from())
                && !unaware.contains(packet.from())));
        cuts.add(world.wires.cut(from -> from == command, unaware::contains));
        cuts.add(world.wires.drop(packet -> packet.asks(StepBatch.METHOD))); // Or repair would soon take their seats.
        world.clock.after(LONGEST_NS, this::end);
    }

    private boolean isOfRound(Wires.Packet packet) {
        if (packet.asks(Consensus.PREPARE) || packet.asks(Consensus.ACCEPT)) {
            rounds.add(packet.exchange());
        }
        return packet.asks(Consensus.DECIDE) || packet.asks(Bundles.METHOD) || rounds.contains(packet.exchange());
    }

    /** For this long only the unaware get to vote, so that the command can find no trace of what was proposed. */
    void hideVotes(long durationNs) {
        world.clock.after(
                durationNs, world.wires.drop(packet -> packet.asksForVotes() && !unaware.contains(packet.to())));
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
