package dev.tidepool.sim.fleet;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.HealthSettings;
import dev.tidepool.node.Node;
import dev.tidepool.repair.RepairSettings;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.check.Question;
import dev.tidepool.sim.check.Tenures;
import dev.tidepool.sim.check.Testimony;
import dev.tidepool.sim.check.Traffic;
import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Nemesis;
import dev.tidepool.sim.world.World;
import dev.tidepool.topology.Site;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One seed on whole nodes: founding, disasters under load, and then the cluster must put everything right itself. */
public final class FleetRun implements Nemesis.Targets {
    private static final List<String> CONTESTED_NAMES = List.of("red", "green");
    private static final long RECOVERY_NS = Delay.limit(300 * SECOND);
    private static final long TIMEOUT_NS = Delay.limit(10 * SECOND);
    private static final int MAX_READ_BACK = 100;
    private static final int COUNT_CHECKS = 20;

    /** Such a run takes as long as ten others. It has enough cells for their swaps to share batches. */
    private static final double CROWDED_SHARE = 0.04;

    private static final int CROWDED_VOLUMES = 150;
    private static final int NODES_PER_CORE = 4;

    private final World world;
    private final Cluster.Size size;
    private final Chronicle chronicle;
    private final Testimony testimony;
    private final Audit audit;
    private final Cluster cluster;
    private final Births births;
    private final Disasters disasters;
    private final Traffic traffic;
    private List<Long> cells = List.of();
    private boolean nemesisStruck;
    private int mostAlteredDisks = Integer.MAX_VALUE;

    private FleetRun(World world, Cluster.Size size, HealthSettings health, RepairSettings repair) {
        this.world = world;
        this.size = size;
        chronicle = new Chronicle(world);
        testimony = new Testimony(world, chronicle);
        audit = new Audit(world, chronicle);
        cluster = new Cluster(world, size, health, repair, audit::watch);
        births = new Births(world, cluster, chronicle);
        disasters = new Disasters(world, cluster);
        traffic = new Traffic(world, chronicle, testimony, List.copyOf(cluster.servers.keySet()));
    }

    public static void runSmall(World world) {
        boolean crowded = world.chance(CROWDED_SHARE);
        int nodes = world.pick(crowded ? List.of(36, 48, 72) : List.of(7, 8, 9, 10, 12, 12, 18, 24));
        if (crowded) {
            world.reach("fleet: over 32 nodes on shared cores");
        }
        FleetRun run = small(world, nodes, crowded);
        run.open(world.pick(List.of(0, 0, 1, 2)));
        run.storm(world.anyScale(4 * SECOND, 20 * SECOND));
        run.recover();
        if (world.chance(0.5)) {
            run.blackOut();
        } else if (world.chance(0.4)) {
            run.testOneDisk(Rollback::strike);
        } else if (world.chance(0.7)) {
            run.testOneDisk(Unmounting::strike);
        }
        if (!crowded) {
            run.retireOneCellsNodes();
            run.perhapsCutPowerAtASwap();
        }
        run.close();
    }

    /** The same faults, under a load that brings its own volumes and judges. */
    public static void runUnder(World world, Load.Maker maker) {
        FleetRun run = small(world, world.pick(List.of(7, 8, 9, 10, 12, 14)), false);
        run.mostAlteredDisks = 1; // A bar that three nodes missed holds against no more.
        run.found(0);
        Load load = maker.make(world, run.cluster, run.chronicle);
        long stormNs = world.anyScale(4 * SECOND, 30 * SECOND);
        Nemesis nemesis = run.perhapsRouseNemesis(stormNs);
        world.atRandomMoments(world.random.nextInt(4), stormNs / 2, () -> run.disasters.strike(stormNs / 2));
        run.nemesisStruck = true; // The load cuts links too.
        load.runFor(stormNs);
        nemesis.heal();
        run.recover();
        load.close();
    }

    /** Holds and retention last seconds instead of minutes, so that they end in the middle of the faults. */
    private static FleetRun small(World world, int nodes, boolean crowded) {
        int racks = world.pick(List.of(1, 3, 4, 6, 6));
        var size = new Cluster.Size(
                nodes,
                racks,
                racks % 3 == 0 ? world.pick(List.of(1, 3)) : 1,
                1 + world.random.nextInt(2),
                crowded ? CROWDED_VOLUMES : 4,
                crowded ? NODES_PER_CORE : Cluster.Size.NO_CPU_MODEL);
        var health = new HealthSettings(world.anyScale(3 * SECOND, 20 * SECOND), world.anyScale(SECOND, 5 * SECOND));
        var repair = new RepairSettings(
                world.anyScale(SECOND / 10, 5 * SECOND),
                world.anyScale(SECOND, 10 * SECOND),
                world.anyScale(SECOND / 10, 10 * SECOND),
                10 * SECOND);
        return new FleetRun(world, size, health, repair);
    }

    /** The largest fleet that Tidepool is meant for, with its default settings. */
    public static void runFullSize(World world) {
        var size = new Cluster.Size(2_800, 66, 3, 16, 10_000, Cluster.Size.NO_CPU_MODEL);
        var run = new FleetRun(world, size, HealthSettings.DEFAULT, RepairSettings.DEFAULT);
        var tenures = new Tenures(world, run.chronicle);
        run.open(0);
        List<String> names = run.cells.stream()
                .map(cell -> run.chronicle.newest(cell).name())
                .toList();
        var controlPlane = new ControlPlane(world, run.cluster, tenures, names);
        run.traffic.begin(run.cells, Scheduler.MS);
        run.disasters.dieTwice(5 * SECOND);
        world.runFor(5 * SECOND);
        run.disasters.silence(Site::rack, 5 * SECOND);
        world.runFor(6 * SECOND);
        run.recover();
        controlPlane.requireLevel();
        run.close();
    }

    private void found(int rivalFounders) {
        births.found(size.shards(), rivalFounders);
        Delay.unless(
                within(RECOVERY_NS, () -> cluster.machines.stream().allMatch(this::isReady)),
                "some node never got the roster");
    }

    private void open(int rivalFounders) {
        found(rivalFounders);
        cells = births.createAll(size.volumes());
        cells.forEach(cell -> testimony.add(chronicle.states(cell).get(0)));
        for (int left = 2 + world.random.nextInt(3); left > 0; left--) {
            Volumes library = cluster.newLibrary();
            traffic.add((volume, request, done) -> library.submit(volume.name(), request, done));
        }
        traffic.add(cluster::submitThroughNode);
        traffic.perhapsEnlarge(cells);
    }

    private boolean isReady(Machine machine) {
        return cluster.node(machine.id).roster().ready();
    }

    private Nemesis perhapsRouseNemesis(long stormNs) {
        var nemesis = new Nemesis(world, cluster.machines, this, stormNs / 3);
        if (world.chance(0.6)) {
            nemesisStruck = true;
            nemesis.begin(stormNs / world.anyScale(2, 20));
        }
        return nemesis;
    }

    private void storm(long stormNs) {
        Nemesis nemesis = perhapsRouseNemesis(stormNs);
        traffic.begin(cells, stormNs / world.anyScale(30, 200));
        world.atRandomMoments(1 + world.random.nextInt(4), stormNs / 2, () -> disasters.strike(stormNs / 2));
        world.atRandomMoments((long) world.noneOrUpTo(10), stormNs, () -> births.race(world.pick(CONTESTED_NAMES)));
        world.atRandomMoments((long) world.noneOrUpTo(6), stormNs, () -> births.delete(world.pick(CONTESTED_NAMES)));
        for (int i = 0; i < COUNT_CHECKS; i++) {
            world.runFor((stormNs + i) / COUNT_CHECKS);
            checkCounts();
        }
        nemesis.heal();
    }

    /** Nodes keep their counts of cells from change to change, and never count anew. */
    private void checkCounts() {
        for (Machine machine : cluster.machines) {
            Node node = cluster.node(machine.id);
            if (node != null) {
                node.repair().checkCounts();
                node.inspection().checkCounts();
            }
        }
    }

    @Override
    public List<Integer> clients() {
        return cluster.clientIds;
    }

    @Override
    public List<Machine> members() {
        return world.pick(chronicle.newestOfAll()).membership().nodes().stream()
                .map(cluster::machine)
                .toList();
    }

    @Override
    public boolean mayLoseDisk(Machine machine) {
        return (disasters.lost.size() < mostAlteredDisks || disasters.lost.contains(machine.id))
                && disasters.mayLose(machine);
    }

    /** Members that lose touch at the very moment of an image confirm it, and a quorum allows for one such disk. */
    @Override
    public long exposableAfterNs() {
        return 2 * SECOND;
    }

    private void recover() {
        world.trace.note("RECOVERY");
        traffic.end();
        disasters.end();
        boolean evidenceMayLack = nemesisStruck || disasters.mayHaveHiddenEvidence();
        if (!isInOrderWithin(RECOVERY_NS / 10) && audit.needsOperator(cluster, evidenceMayLack)) {
            world.reach("recovery: an operator vouched");
            cluster.machines.forEach(Machine::vouch);
        }
        requireOrder();
        checkCounts();
    }

    private void blackOut() {
        if (audit.isEveryCellWhole(cluster, disasters)) {
            var blackout = new Blackout(world, cluster);
            blackout.strike(audit.namedCells());
            readBack();
            blackout.end();
            requireOrder();
        }
    }

    private interface DiskDrill {
        void strike(World world, Cluster cluster, CellState cell, Runnable first, Runnable second);
    }

    private void testOneDisk(DiskDrill drill) {
        if (audit.isEveryCellWhole(cluster, disasters)
                && cluster.machines.stream().noneMatch(Machine::wasRolledBack)) {
            long cell = world.pick(cells);
            Volumes first = cluster.newLibrary();
            Volumes second = cluster.newLibrary();
            List.of(first, second).forEach(library -> writeAndRead(library, cell, true));
            drill.strike(
                    world,
                    cluster,
                    chronicle.newest(cell),
                    () -> writeAndRead(first, cell, false),
                    () -> writeAndRead(second, cell, false));
            requireOrder();
        }
    }

    private void retireOneCellsNodes() {
        if (disasters.usable() >= 2 * Seat.PER_CELL && audit.isEveryCellWhole(cluster, disasters)) {
            new Retirement(world, cluster, chronicle, world.pick(audit.namedCells())).run(disasters);
            requireOrder();
        }
    }

    private void perhapsCutPowerAtASwap() {
        if (world.chance(0.3) && disasters.usable() > Seat.PER_CELL && audit.isEveryCellWhole(cluster, disasters)) {
            disasters.cutPowerAsVotesLeave();
            recover();
        }
    }

    private void requireOrder() {
        if (!isInOrderWithin(RECOVERY_NS)) {
            throw new Delay("never put right: " + audit.flaw(cluster, disasters));
        }
    }

    private void close() {
        readBack();
        births.check(audit.catalog().keySet());
        testimony.verify();
    }

    private boolean isInOrderWithin(long limitNs) {
        return within(limitNs, () -> audit.flaw(cluster, disasters) == null);
    }

    private boolean within(long limitNs, BooleanSupplier condition) {
        for (long waitedNs = 0; waitedNs < limitNs && !condition.getAsBoolean(); waitedNs += SECOND) {
            world.runFor(SECOND);
        }
        return condition.getAsBoolean();
    }

    /** A client that knows nothing finds the volumes by name, writes to them, and reads what they hold. */
    private void readBack() {
        Volumes library = cluster.newLibrary();
        world.pick(MAX_READ_BACK, cells).forEach(cell -> writeAndRead(library, cell, true));
    }

    private void writeAndRead(Volumes library, long cell, boolean mustBeAnswered) {
        String name = chronicle.newest(cell).name();
        long timeoutNs = mustBeAnswered ? TIMEOUT_NS : SECOND;
        for (Question question : Question.closing(name + "@" + world.clock.nowNs())) {
            Testimony.Case opened = testimony.open(cell, question);
            Outcome outcome = world.await(
                    "a request",
                    20 * SECOND,
                    done -> library.submit(name, Request.of(question.action(), timeoutNs), done));
            opened.told(outcome);
            Delay.unless(
                    !mustBeAnswered || outcome instanceof Outcome.Answered, "no progress: %s got %s", name, outcome);
        }
    }
}
