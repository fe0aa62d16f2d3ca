package dev.tidepool.sim.world;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Command;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Lead;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A reader that gets a copy of every parcel, and that no cut stops. It delivers them late, again and to the wrong node, and
 * puts their seals on messages of its own.
 */
final class HostileFerry implements Rpc.Listener<Parcel> {
    private static final int ID = Integer.MIN_VALUE;

    /** Later than any run ends. */
    private static final long EXPIRY_SECONDS = 1_000_000;

    private final World world;
    private final List<Machine> machines;
    private final long longestNs;
    private final BooleanSupplier active;
    private final double share;
    private final Rpc rpc;
    private final Rpc.Exchange<Parcel, Parcel> exchange;

    HostileFerry(World world, List<Machine> machines, long longestNs, BooleanSupplier active) {
        this.world = world;
        this.machines = machines;
        this.longestNs = longestNs;
        this.active = active;
        share = world.noneOrUpTo(1);
        Wires.Port port = world.wires.start(ID);
        port.useCredential(Claims.of(Role.READER, "ferry", 0, EXPIRY_SECONDS), true);
        rpc = port.newRpc();
        exchange = rpc.open(Lead.CARRY, Priority.CLIENT, this);
    }

    void start() {
        if (share == 0) {
            return;
        }
        machines.forEach(machine -> world.wires.clearLink(ID, machine.id));
        world.wires.watch(packet -> {
            if (packet.asks(Lead.CARRY) && packet.from() != ID && world.chance(share)) {
                later(Parcel.read(packet.requestBody()));
            }
        });
    }

    @Override
    public void answered(int node, Parcel reply) {
        world.reach("ferry: a late parcel was answered");
        later(reply);
    }

    private void later(Parcel parcel) {
        world.clock.after(world.anyScale(Scheduler.MS / 10, 4 * longestNs), () -> {
            if (active.getAsBoolean()) {
                deliver(parcel);
            }
        });
    }

    private void deliver(Parcel parcel) {
        int other = world.pick(machines).id;
        switch (world.random.nextInt(8)) {
            case 0 -> exchange.send(List.of(other), parcel);
            case 1 -> forge(parcel, parcel.from(), other, parcel.message());
            case 2 -> forge(parcel, other, parcel.to(), parcel.message());
            case 3 -> forge(parcel, parcel.from(), parcel.to(), deletionAfter(parcel));
            default -> exchange.send(List.of(parcel.to()), parcel);
        }
        if (world.chance(0.3)) {
            later(parcel);
        }
    }

    private void forge(Parcel real, int from, int to, Bytes message) {
        world.reach("ferry: a forged parcel");
        exchange.send(
                List.of(to),
                new Parcel(real.cell(), real.slot(), from, to, real.isReply(), real.sentNs(), message, real.seal()));
    }

    private Bytes deletionAfter(Parcel parcel) {
        var value = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Delete())));
        var decide = rpc.open(Consensus.DECIDE, Priority.CLIENT, (node, nothing) -> {});
        byte[] message = decide.encode(new Decision(parcel.cell(), parcel.slot() + 1, value));
        decide.close();
        return Bytes.wrap(message);
    }
}
