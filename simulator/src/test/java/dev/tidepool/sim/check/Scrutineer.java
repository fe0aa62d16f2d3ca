package dev.tidepool.sim.check;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Counts the votes that members send. Four from proven seats, five from seats that are at least unwitnessed, or all seven, for one ballot decide the slot, whether or
 * not anyone hears them.
 */
final class Scrutineer implements Consumer<Wires.Packet> {
    private final World world;
    private final Consumer<Decision> decided;
    private final Map<Long, Long> cellByExchange = new HashMap<>();
    private final Map<Election, Batch> proposed = new HashMap<>();
    private final Map<Election, Map<Integer, Worth>> votersByElection = new HashMap<>();
    private final Set<Election> won = new HashSet<>();

    private record Election(long cell, long slot, Ballot ballot) {}

    private enum Worth {
        SUSPECT,
        UNWITNESSED,
        PROVEN
    }

    Scrutineer(World world, Consumer<Decision> decided) {
        this.world = world;
        this.decided = decided;
    }

    @Override
    public void accept(Wires.Packet packet) {
        if (packet.asks(Consensus.PREPARE)) {
            cellByExchange.put(packet.exchange(), packet.requestBody().int64());
        } else if (packet.asks(Consensus.ACCEPT)) {
            Accept accept = Accept.read(packet.requestBody());
            cellByExchange.put(packet.exchange(), accept.cell());
            Batch value = accept.vote().value();
            Batch earlier = proposed.put(
                    new Election(accept.cell(), accept.slot(), accept.vote().ballot()), value);
            Violation.unless(earlier == null || earlier.equals(value), "one ballot has two values: %s", accept);
            if (accept.vote().ballot().equals(Ballot.KEPT)) {
                world.reach("an accept in the kept ballot");
            }
        } else if (!packet.isRequest() && cellByExchange.containsKey(packet.exchange())) {
            packet.answerBody().map(AcceptorState::read).ifPresent(status -> count(packet, status));
        }
    }

    private void count(Wires.Packet packet, AcceptorState status) {
        if (status.vote() == null) {
            return;
        }
        var election = new Election(
                cellByExchange.get(packet.exchange()),
                status.slot() + 1,
                status.vote().ballot());
        Map<Integer, Worth> voters = votersByElection.computeIfAbsent(election, first -> new HashMap<>());
        Worth worth = status.unwitnessed() ? Worth.UNWITNESSED : status.suspect() ? Worth.SUSPECT : Worth.PROVEN;
        voters.merge(packet.from(), worth, BinaryOperator.maxBy(Comparator.naturalOrder()));
        int proven = Collections.frequency(voters.values(), Worth.PROVEN);
        int unwitnessed = Collections.frequency(voters.values(), Worth.UNWITNESSED);
        boolean quorum =
                proven >= Seat.MAJORITY || proven + unwitnessed > Seat.MAJORITY || voters.size() == Seat.PER_CELL;
        if (quorum && won.add(election)) {
            Batch value = election.ballot().equals(Ballot.TAKEOVER) ? Batch.TAKEOVER : proposed.get(election);
            decided.accept(new Decision(election.cell(), election.slot(), value));
        }
    }
}
