package dev.tidepool.sim.cell;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Lead;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.check.Question;
import dev.tidepool.sim.check.Testimony;
import dev.tidepool.sim.check.Traffic;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Nemesis;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** One seed at cell level: a storm of requests, moves and faults, then the test of progress, then the verdict. */
public final class CellRun implements Nemesis.Targets {
    private static final List<String> SERVERS = List.of("east", "west", "north", "south");
    private static final int OLD_CLIENT = 96;
    private static final int DEAF_CLIENT = 97;
    private static final int FIRST_CLIENT = 100;
    private static final int MAX_DISKS_LOST = 3;

    private final World world;
    private final Chronicle chronicle;
    private final Testimony testimony;
    private final Cell cell;
    private final Traffic traffic;
    private final List<CellClient> clients = new ArrayList<>();
    private final Set<Integer> disksLost = new HashSet<>();
    private final long stormNs;

    private CellRun(World world) {
        this.world = world;
        chronicle = new Chronicle(world);
        testimony = new Testimony(world, chronicle);
        cell = new Cell(world, chronicle, world.pick(List.of(7, 7, 8, 9, 14)));
        traffic = new Traffic(world, chronicle, testimony, SERVERS);
        stormNs = world.anyScale(200 * Scheduler.MS, 2 * Scheduler.SECOND);
    }

    public static void run(World world) {
        new CellRun(world).run();
    }

    private void run() {
        CellState first = cell.create(new VolumeRecord(1, SERVERS.get(0), SERVERS.get(1)));
        testimony.add(first);
        // Nodes and tools still propose for themselves, most of all in cells that have no anchor.
        double proposing = world.pick(first.isAnchored() ? List.of(0.0, 0.0, 0.0, 0.5) : List.of(0.0, 1.0, 1.0));
        long longestSyncNs = world.anyScale(Scheduler.MS / 5, 10 * Scheduler.MS);
        cell.machines.forEach(machine -> machine.setLongestSyncNs(longestSyncNs));
        for (int left = 2 + world.random.nextInt(5); left > 0; left--) {
            traffic.add(newClient(world.chance(proposing)));
        }
        traffic.perhapsEnlarge(List.of(Cell.ID));
        planMoves();
        planClientTrouble();
        planDeafPrimary();
        planOldSecondary();
        if (world.chance(0.15)) {
            planBars();
        }
        var nemesis = new Nemesis(world, cell.machines, this, world.anyScale(stormNs / 50, stormNs / 2));
        nemesis.begin(stormNs / world.anyScale(3, 60));
        traffic.begin(List.of(Cell.ID), stormNs / world.anyScale(40, 300));
        world.runFor(stormNs);

        traffic.end();
        nemesis.freeze();
        new Rescue(world, cell, chronicle, testimony).run();
        if (world.chance(0.3)) {
            nemesis.heal(); // Lets late messages and forgotten votes do their worst.
            world.runFor(Scheduler.SECOND);
        }
        testimony.verify();
    }

    private CellClient newClient(boolean proposes) {
        clients.add(new CellClient(world, FIRST_CLIENT + clients.size(), proposes, cell.order, this::discover));
        return clients.get(clients.size() - 1);
    }

    private CellState discover() {
        return world.chance(0.6) ? chronicle.newest(Cell.ID) : world.pick(chronicle.states(Cell.ID));
    }

    private void planMoves() {
        for (int left = world.pick(List.of(0, 1, 2, 2)); left > 0; left--) {
            var mover = new Mover(world, newClient(true), cell.ids(), cell::tidy);
            atRandomMoments(world.anyScale(1, 20), mover::move);
        }
    }

    private void planClientTrouble() {
        atRandomMoments((long) world.noneOrUpTo(20), () -> world.pick(clients).restart());
        atRandomMoments((long) world.noneOrUpTo(60), () -> world.pick(clients).forgetRoute());
        atRandomMoments(
                (long) world.noneOrUpTo(20),
                () -> world.pick(clients).pauseFor(world.anyScale(Scheduler.MS, stormNs / 2)));
        atRandomMoments(world.chance(0.1) ? 1 : 0, () -> traffic.ask(world.pick(clients), Cell.ID, Question.DELETE));
    }

    /** It would win, and then nobody would serve the volume. */
    private void planDeafPrimary() {
        world.wires.cut(from -> true, to -> to == DEAF_CLIENT);
        var tried = new HashSet<Long>();
        world.wires.watch(packet -> {
            if (packet.from() == DEAF_CLIENT && packet.asks(Lead.TRY)) {
                Lead.TRY.request().apply(packet.requestBody()).items().stream()
                        .map(item -> item.request().key())
                        .filter(Objects::nonNull)
                        .forEach(key -> tried.add(key.id()));
            }
        });
        chronicle.listen((before, value, after) -> value.commands()
                .forEach(command -> Violation.unless(
                        !tried.contains(command.id()), "a primary that hears nothing has written: %s", command)));
        atRandomMoments((long) world.noneOrUpTo(6), () -> {
            CellState newest = chronicle.newest(Cell.ID);
            VolumeRecord record = newest.record();
            world.reach("fault: a deaf primary asked");
            traffic.ask(
                    new CellClient(world, DEAF_CLIENT, false, cell.order, () -> newest),
                    Cell.ID,
                    world.chance(0.7)
                            ? Question.promote(record.primary(), record.epoch())
                            : Question.attach(record.primary(), record.epoch(), "newcomer"));
        });
    }

    private void planOldSecondary() {
        var old = new OldSecondary(world, OLD_CLIENT);
        atRandomMoments((long) world.noneOrUpTo(20), () -> {
            VolumeRecord record = discover().record();
            if (record.secondary() != null) {
                traffic.ask(old, Cell.ID, Question.promote(record.secondary(), record.epoch()));
            }
        });
    }

    /** Members disagree about who is barred, so values are vetoed by any number of them, and at any step. */
    private void planBars() {
        testimony.expectVetoes();
        atRandomMoments(world.anyScale(2, 40), () -> {
            String server = world.pick(SERVERS);
            cell.bars.removeIf(bar -> world.chance(0.5));
            world.pick(1 + world.random.nextInt(cell.ids().size()), cell.ids())
                    .forEach(node -> cell.bars.add(Map.entry(node, server)));
        });
    }

    private void atRandomMoments(long count, Runnable task) {
        world.atRandomMoments(count, stormNs, task);
    }

    @Override
    public List<Integer> clients() {
        return clients.stream().map(client -> client.id).toList();
    }

    @Override
    public List<Machine> members() {
        return chronicle.newest(Cell.ID).membership().nodes().stream()
                .map(cell::machine)
                .toList();
    }

    /** Safety must hold however many disks are lost, but a cell that has lost 4 tests little else. */
    @Override
    public boolean mayLoseDisk(Machine machine) {
        if (disksLost.size() < MAX_DISKS_LOST || world.chance(0.02)) {
            disksLost.add(machine.id);
        }
        return disksLost.contains(machine.id);
    }
}
