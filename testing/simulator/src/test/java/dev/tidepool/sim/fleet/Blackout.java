package dev.tidepool.sim.fleet;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Standing;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import dev.tidepool.witness.StandingVouch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A power cut in a cluster that is in order. It needs an operator only where a cell may be left with four members. */
final class Blackout {
    private static final int MOST_LOST = Seat.PER_CELL - Seat.MAJORITY;

    /** Lets all nodes be heard by their witnesses, and makes the disk images old enough to be exposed. */
    private static final long CALM_NS = 3 * SECOND;

    private static final long BOOTS_WITHIN_NS = 2 * SECOND;
    private static final long COUNTS_WITHIN_NS = Delay.limit(5 * SECOND);

    private final World world;
    private final Cluster cluster;
    private final List<Machine> running;
    private final List<Machine> exposable;
    private final List<Machine> lost;

    /** With their cells, the seats that were swapped away before the power went. */
    private final Set<Map.Entry<Long, Seat>> ended = new HashSet<>();

    /** With their cells, the seats as they were held when the power went. An anchored cell never renews a refilled one. */
    private final Map<Map.Entry<Long, Seat>, Seat> holders = new HashMap<>();

    /** Whether the lost nodes fall silent before their images are taken, so that no witness can expose those. */
    private final boolean outOfTouch;

    /** Given only where it is true, so no disk is then restored. */
    private final boolean standingVouch;

    Blackout(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        running = cluster.machines.stream().filter(Machine::isUp).toList();
        // A disk that went back in the storm may only now be exposed, by a witness that its image did not list.
        exposable = running.stream().filter(Machine::wasRolledBack).toList();
        lost = world.pick(world.random.nextInt(MOST_LOST + 1 - exposable.size()), running);
        outOfTouch = world.chance(0.3);
        standingVouch = exposable.isEmpty() && world.chance(0.3);
    }

    /** Any nodes or all reboot. Up to three others stay away, or return on an empty or old disk. */
    void strike(List<CellState> cells) {
        world.trace.note("BLACKOUT");
        if (standingVouch) {
            world.reach("blackout: under the standing vouch");
            List<Integer> contacts = running.stream().map(machine -> machine.id).toList();
            var editor = new RosterEditor(cluster.newClient().newRpc(), contacts, any -> {});
            String problem = world.await(
                    "the standing vouch",
                    60 * SECOND,
                    done -> editor.apply(StandingVouch.change(true), why -> done.accept(Objects.toString(why, ""))));
            Violation.unless(problem.isEmpty(), "the standing vouch was refused: %s", problem);
        }
        world.runFor(CALM_NS);
        if (outOfTouch) {
            lost.forEach(machine -> world.clock.after(2 * CALM_NS, world.wires.isolate(party -> party == machine.id)));
            world.runFor(CALM_NS);
        }
        lost.forEach(Machine::backUp);
        world.runFor(CALM_NS);
        for (CellState cell : cells) {
            cell.membership().seats().stream()
                    .filter(seat -> wasSwapped(cell, seat))
                    .forEach(seat -> ended.add(Map.entry(cell.cell(), seat)));
            cell.membership().seats().forEach(seat -> holders.put(Map.entry(cell.cell(), seat), asHeld(cell, seat)));
        }
        double share = world.pick(List.of(0.5, 1.0, 1.0));
        for (Machine machine : running) {
            if (lost.contains(machine)) {
                machine.losePower();
                world.clock.after(world.random.nextLong(BOOTS_WITHIN_NS), () -> returnWithoutItsDisk(machine));
            } else if (world.chance(share)) {
                machine.losePower();
                world.clock.after(world.random.nextLong(BOOTS_WITHIN_NS), machine::start);
            }
        }
        world.runFor(BOOTS_WITHIN_NS + COUNTS_WITHIN_NS);
        cells.forEach(cell -> cell.membership().seats().forEach(seat -> check(cell, seat)));
        if (!standingVouch && lost.size() + exposable.size() == MOST_LOST) {
            world.reach("blackout: four members need a vouch");
            running.stream().filter(machine -> !lost.contains(machine)).forEach(Machine::vouch);
        }
    }

    /** The nodes that stayed away come back. */
    void end() {
        lost.forEach(Machine::start);
    }

    private void returnWithoutItsDisk(Machine machine) {
        switch (world.random.nextInt(standingVouch ? 2 : 3)) {
            case 0 -> machine.wipe();
            case 2 -> machine.restore(true);
            default -> world.reach("blackout: a node stays away");
        }
    }

    private Seat asHeld(CellState cell, Seat seat) {
        CellState own = cluster.machine(seat.node()).isUp()
                ? cluster.node(seat.node()).replicas().state(cell.cell())
                : null;
        return own != null && own.isAnchored() && own.membership().seats().contains(seat)
                ? cluster.node(seat.node()).replicas().fills().in(own).asHeld(seat)
                : seat;
    }

    /** An earlier reboot can leave a grant suspect for good. A boot then proves its seat. */
    private boolean hasRejoined(Machine machine, CellState cell, Seat seat) {
        var replicas = cluster.node(machine.id).replicas();
        var replica = replicas.read(cell.cell());
        return replica != null
                && seat.equals(replica.seat(machine.id))
                && replicas.standing(replicas.row(cell.cell())).isProven();
    }

    /** The cells were read before the calm, in which a swap may end a grant that is suspect for good. */
    private boolean wasSwapped(CellState cell, Seat seat) {
        CellState now = cluster.machine(seat.node()).isUp()
                ? cluster.node(seat.node()).replicas().state(cell.cell())
                : null;
        return now != null
                && now.generation() > cell.generation()
                && !now.membership().seats().contains(seat);
    }

    private void check(CellState cell, Seat seat) {
        Machine machine = cluster.machine(seat.node());
        if (machine.isUp()) {
            Seat held = holders.get(Map.entry(cell.cell(), seat));
            Standing standing = cluster.node(machine.id).replicas().trust().standing(held.incarnation(), held.serial());
            boolean distrusted = outOfTouch ? !standing.isProven() : standing == Standing.VOID;
            boolean counts = standing.isProven()
                    || (!standingVouch && (standing == Standing.UNWITNESSED || hasRejoined(machine, cell, seat)));
            boolean settled = counts
                    || (standing == Standing.SUSPECT && ended.contains(Map.entry(cell.cell(), seat)))
                    || (exposable.contains(machine) && standing == Standing.VOID);
            Violation.unless(
                    lost.contains(machine) ? distrusted : settled,
                    "after the blackout %s is %s, in %s",
                    seat,
                    standing,
                    cell);
        }
    }
}
