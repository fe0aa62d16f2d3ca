package dev.tidepool.sim.world;

import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Lead;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Strikes at callers' requests. A leader stops in the middle of a try, or a copy reaches a member long after its caller has gone on. */
final class LeaderFaults {
    private final World world;
    private final List<Machine> machines;
    private final long longestNs;
    private final double pauses;
    private final double copies;

    LeaderFaults(World world, List<Machine> machines, long longestNs) {
        this.world = world;
        this.machines = machines;
        this.longestNs = longestNs;
        pauses = world.noneOrUpTo(0.1);
        copies = world.noneOrUpTo(0.5);
    }

    void strikeWhile(BooleanSupplier active) {
        world.wires.watch(packet -> {
            if (active.getAsBoolean() && (packet.asks(Lead.TRY) || packet.asks(Lead.QUESTION))) {
                if (packet.asks(Lead.TRY) && world.chance(pauses)) {
                    world.clock.after(world.anyScale(Scheduler.MS / 10, 10 * Scheduler.MS), () -> {
                        if (active.getAsBoolean()) {
                            pause(packet.to());
                        }
                    });
                }
                if (world.chance(copies)) {
                    world.reach("fault: a late copy of a " + (packet.asks(Lead.TRY) ? "try" : "question"));
                    int to = world.chance(0.5) ? packet.to() : world.pick(machines).id;
                    world.wires.deliverCopy(packet, to, world.anyScale(Scheduler.MS, 4 * longestNs));
                }
            }
        });
    }

    private void pause(int leader) {
        for (Machine machine : machines) {
            if (machine.id == leader) {
                world.reach("fault: a paused leader");
                machine.pause();
                world.clock.after(world.anyScale(longestNs / 100, longestNs), machine::resume);
            }
        }
    }
}
