package dev.tidepool.sim.world;

import dev.tidepool.consensus.Consensus;
import dev.tidepool.env.Scheduler;

/**
 * What the network does to a message, as shares of all messages. Accepts and decisions have shares of their own, since
 * a slot that only some members voted in, or heard the end of, is where consensus goes wrong.
 *
 * @param acceptStall accepts whose copies are all held up together, as by a driver that stalls between its phases
 * @param crowding replies that report a queue, so that clients brake and ask only a bare majority
 */
public record Weather(
        long usualDelayNs,
        long longestDelayNs,
        double loss,
        double acceptLoss,
        double decisionLoss,
        double lateness,
        double acceptLateness,
        double acceptStall,
        double duplication,
        double replay,
        double crowding) {
    public static final Weather FAIR = new Weather(Scheduler.MS / 2, Scheduler.MS, 0, 0, 0, 0, 0, 0, 0, 0, 0);

    /** Rivals both finish their first phase before either's accept lands, and nobody hears who won. */
    static final Weather DUEL = new Weather(Scheduler.MS / 2, Scheduler.MS, 0, 0, 1, 0, 0, 1, 0, 0, 0);

    public static Weather draw(World world) {
        return new Weather(
                world.anyScale(Scheduler.MS / 5, 3 * Scheduler.MS),
                world.anyScale(10 * Scheduler.MS, 2 * Scheduler.SECOND),
                world.noneOrUpTo(0.15),
                world.noneOrUpTo(0.5),
                Math.min(1, world.noneOrUpTo(2)),
                world.noneOrUpTo(0.4),
                world.noneOrUpTo(0.7),
                world.noneOrUpTo(1),
                world.noneOrUpTo(0.2),
                world.noneOrUpTo(0.1),
                world.chance(0.25) ? world.noneOrUpTo(1) : 0);
    }

    double lossOf(Wires.Packet packet) {
        return loss + (packet.asksForVotes() ? acceptLoss : packet.asks(Consensus.DECIDE) ? decisionLoss : 0);
    }

    double latenessOf(Wires.Packet packet) {
        return lateness + (packet.asksForVotes() ? acceptLateness : 0);
    }
}
