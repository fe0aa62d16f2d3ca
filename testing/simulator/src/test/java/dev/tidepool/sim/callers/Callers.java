package dev.tidepool.sim.callers;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.fleet.Cluster;
import dev.tidepool.sim.fleet.ControlPlane;
import dev.tidepool.sim.fleet.Load;
import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import dev.tidepool.topology.Names;
import dev.tidepool.volumes.Volumes;
import java.util.stream.Stream;

/** One seed's mix of keyed writes, watches, the feed, bars and revocations. */
public final class Callers implements Load {
    private static final long TIMEOUT_NS = Delay.limit(10 * SECOND);
    private static final int LAST_RETRIES = 30;

    private final World world;
    private final Scene scene;
    private final Agents agents;
    private final Writers writers;
    private final Watchers watchers;
    private final Outsider outsider;
    private final Operators operators;
    private final ControlPlane controlPlane;

    public Callers(World world, Cluster cluster, Chronicle chronicle) {
        this.world = world;
        scene = new Scene(world, cluster, chronicle);
        agents = new Agents(scene);
        writers = new Writers(scene, agents);
        watchers = new Watchers(scene);
        outsider = new Outsider(scene);
        operators = new Operators(scene, agents, writers);
        addServers();
        scene.names.forEach(writers::createFirst);
        scene.names.forEach(watchers::watch);
        controlPlane = new ControlPlane(world, cluster, scene.tenures, scene.names);
    }

    private void addServers() {
        var change = new RosterChange();
        Stream.concat(scene.servers.stream(), Stream.of(Outsider.SERVER))
                .forEach(server ->
                        change.addServer(server, world.pick(scene.cluster.infos).site()));
        RosterEditor editor = scene.newEditor(scene.cluster.newClient().newRpc());
        RosterEditor.Applied applied =
                world.await("adding servers", 20 * SECOND, done -> editor.applyAndReport(change, done));
        Violation.unless(applied.problem() == null, "servers cannot be added: %s", applied);
    }

    @Override
    public void runFor(long stormNs) {
        long writes = world.anyScale(6, 300);
        world.atRandomMoments(writes, stormNs, writers::writeAnything);
        world.atRandomMoments(writes / 3, stormNs, writers::retryAnyKey);
        world.atRandomMoments(world.random.nextInt(20), stormNs, watchers::stir);
        perhaps(20, stormNs, () -> world.atRandomMoments(4, 3 * MS, writers::writeAnything));
        perhaps(10, stormNs, writers::burst);
        perhaps(8, stormNs, writers::deleteAndCreate);
        perhaps(4, stormNs, this::setClocks);
        perhaps(8, stormNs, agents::restartOne);
        perhaps(20, stormNs, outsider::write);
        perhaps(6, stormNs, () -> bar(anyServer(), stormNs));
        perhaps(5, stormNs, () -> operators.revoke(anyServer()));
        world.runFor(stormNs);
        operators.awaitLastEclipse();
    }

    private void perhaps(int most, long withinNs, Runnable task) {
        world.atRandomMoments((long) Math.ceil(world.noneOrUpTo(most)), withinNs, task);
    }

    private void setClocks() {
        world.reach("fault: the nodes' clocks jump");
        scene.cluster.clockErrorNs = (long) world.noneOrUpTo(30.0 * SECOND);
        world.trace.note("FAULT the nodes' clocks are %d ms fast", scene.cluster.clockErrorNs / MS);
    }

    /** Often a secondary, whose promote needs no first phase. */
    private String anyServer() {
        String secondary =
                scene.tenures.newest(world.pick(scene.names)).record().secondary();
        return secondary == null || Names.isStandIn(secondary) || world.chance(0.5)
                ? world.pick(scene.servers)
                : secondary;
    }

    private void bar(String server, long stormNs) {
        operators.change(Inventory.Change.BAR, server);
        if (world.chance(0.7)) {
            world.clock.after(
                    world.anyScale(stormNs / 300, stormNs), () -> operators.change(Inventory.Change.UNBAR, server));
        }
    }

    @Override
    public void close() {
        world.atRandomMoments(LAST_RETRIES, SECOND, writers::retryAnyKey);
        world.runFor(2 * SECOND);
        Volumes reader = new Volumes(scene.cluster.newClient().newRpc(), scene.newContacts());
        for (String name : scene.names) {
            Outcome read = world.await(
                    "a read", 20 * SECOND, done -> reader.submit(name, Request.of(Transaction.READ, TIMEOUT_NS), done));
            Delay.unless(
                    read.reason() == null || read.reason() == Outcome.Reason.GONE,
                    "no progress: %s got %s",
                    name,
                    read);
            watchers.requireLevel(name);
        }
        controlPlane.requireLevel();
        if (world.chance(0.5)) {
            operators.revokeSecondaryInCalm(world.pick(scene.names));
        }
    }
}
