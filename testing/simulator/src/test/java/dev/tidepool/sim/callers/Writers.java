package dev.tidepool.sim.callers;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.retry.Gateway;
import dev.tidepool.retry.KeyedRequests;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Servers and operators that write, create and delete, and send each key again through any way in that they have. */
final class Writers {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final long PATIENT_NS = 10 * SECOND;

    /** A volume keeps 64 receipts. */
    private static final int MAX_BURST = 100;

    private final Scene scene;
    private final World world;
    private final Agents agents;
    private final double keyedShare;
    private final double stallShare;
    private final double wrongClockShare;
    private final long longestTimeoutNs;

    /** Each sends one more try of a key. */
    private final List<Runnable> sent = new ArrayList<>();

    private long values;

    Writers(Scene scene, Agents agents) {
        this.scene = scene;
        this.agents = agents;
        world = scene.world;
        keyedShare = world.pick(List.of(0.2, 0.6, 0.9));
        stallShare = world.noneOrUpTo(0.2);
        wrongClockShare = world.noneOrUpTo(0.3);
        longestTimeoutNs = world.anyScale(100 * MS, PATIENT_NS);
    }

    void createFirst(String name) {
        var gateway = new Gateway(scene.cluster.node(world.pick(scene.nodes)));
        Creation creation = world.await(
                "a creation", 2 * PATIENT_NS, done -> gateway.create(anywhere(name), null, PATIENT_NS, done));
        Violation.unless(creation.status() == Creation.Status.CREATED, "creation fails: %s", creation);
    }

    /** Mostly by one of the copies, in the current epoch. */
    void writeAnything() {
        String name = world.pick(scene.names);
        VolumeRecord now = scene.tenures.newest(name).record();
        long epoch = Math.max(1, now.epoch() + (world.chance(0.2) ? world.random.nextInt(-3, 3) : 0));
        int kind = world.random.nextInt(10);
        String copy = now.secondary() != null && world.chance(kind < 2 ? 0.7 : 0.1) ? now.secondary() : now.primary();
        String server = world.chance(0.1) || Names.isStandIn(copy) ? world.pick(scene.servers) : copy;
        write(
                name,
                server,
                switch (kind) {
                    case 0, 1 -> new Action.Promote(server, epoch);
                    case 2, 3, 4 -> new Action.Attach(server, epoch, world.pick(scene.servers));
                    case 5 -> new Action.Switchover(server, epoch);
                    case 6 -> exchange();
                    case 7 -> exchange(new Condition.PrimaryIs(server));
                    case 8 -> exchange(new Condition.PrimaryIs(server), new Condition.EpochIs(epoch));
                    default -> Transaction.READ;
                });
    }

    /** Tries to get the server an epoch or a copy of each volume. */
    void favour(String server) {
        if (scene.bars.isBarred(server)) {
            world.reach("bar: a copy was asked for a barred server");
        }
        for (String name : scene.names) {
            CellState state = scene.tenures.newest(name);
            VolumeRecord now = state.record();
            if (state.deleted()) {
                create(new NewVolume(name, server, null));
            } else if (Names.isStandIn(now.primary()) || (now.hasCopyOn(server) && world.chance(0.6))) {
                write(name, server, new Action.Promote(server, now.epoch()));
            } else if (now.hasCopyOn(server) || world.chance(0.3)) {
                write(name, now.primary(), exchange()); // It finishes any open slot, and brings members level.
                write(name, server, Transaction.READ);
            } else {
                write(
                        name,
                        now.primary(),
                        new Action.Attach(/* server= */ now.primary(), now.epoch(), /* secondary= */ server));
            }
        }
    }

    /** In the task one write shows the members any notice, and another finishes what they vote for in between. */
    Runnable prepareTakeover(String name, String secondary) {
        VolumeRecord now = scene.tenures.newest(name).record();
        Agent agent = agents.anyOf(secondary);
        ask(agent, name, Transaction.READ);
        long stepNs = world.anyScale(20 * MS, 100 * MS);
        return () -> {
            write(name, now.primary(), exchange());
            world.clock.after(stepNs, () -> ask(agent, name, new Action.Promote(secondary, now.epoch())));
            world.clock.after(2 * stepNs, () -> write(name, now.primary(), exchange()));
        };
    }

    /** Pushes receipts out of a volume. */
    void burst() {
        String name = world.pick(scene.names);
        scene.atGateway(gateway -> {
            for (int left = world.random.nextInt(MAX_BURST); left > 0; left--) {
                gateway.submit(name, Request.of(exchange(), PATIENT_NS), outcome -> {});
            }
        });
    }

    void deleteAndCreate() {
        String name = world.pick(scene.names);
        writeWithKey(name, null, new Action.Delete());
        world.atRandomMoments(
                1 + world.random.nextInt(3), world.anyScale(20 * MS, 3 * SECOND), () -> create(anywhere(name)));
    }

    void retryAnyKey() {
        if (!sent.isEmpty()) {
            world.pick(sent).run();
        }
    }

    private void write(String name, String server, Action action) {
        if (!action.readOnly() && world.chance(keyedShare)) {
            writeWithKey(name, world.chance(0.3) ? null : server, action);
            return;
        }
        Agent agent = agentOf(server);
        if (action instanceof Action.Promote && world.chance(0.7)) {
            // Only a secondary that has seen the record claims a takeover.
            ask(agent, name, Transaction.READ);
            world.clock.after(world.anyScale(3 * MS, 30 * MS), () -> ask(agent, name, action));
        } else {
            ask(agent, name, action);
        }
    }

    private void ask(Agent agent, String name, Action action) {
        world.trace.note("ASK %s of %s, at %d", action, name, agent.port().id);
        Consumer<Outcome> told = scene.credentials.open(agent.credential(), action);
        agent.run(means -> means.submit(name, Request.of(action, timeoutNs()), told));
    }

    /** With no server, the caller is an operator. A server has its agent, and a token for the gateways. */
    private void writeWithKey(String name, @Nullable String server, Action action) {
        Request.Key key = newKey();
        Consumer<KeyedRequests.Means> attempt = means -> {
            var keyed = new KeyedRequests(means);
            Request request = Request.of(action, timeoutNs()).withKey(inAnySpelling(key));
            if (action instanceof Action.Promote || keyed.isDue(key)) {
                world.trace.note("ASK key %d at %d, %s of %s, for %s", key.id(), key.stamp(), action, name, server);
                boolean byToken = server != null && means instanceof Gateway;
                keyed.write(name, byToken ? request.forServer(server) : request, scene.keys.open(name, action, key));
            }
        };
        keepTrying(() -> {
            if (server != null && world.chance(0.6)) {
                agentOf(server).run(attempt);
            } else {
                scene.atGateway(attempt);
            }
        });
    }

    private void create(NewVolume volume) {
        Request.Key key = newKey();
        keepTrying(() -> scene.atGateway(gateway -> {
            var keyed = new KeyedRequests(gateway);
            if (keyed.isDue(key)) {
                world.trace.note("ASK key %d at %d, %s", key.id(), key.stamp(), volume);
                keyed.create(volume, inAnySpelling(key), timeoutNs(), scene.keys.open(volume, key));
            }
        }));
    }

    /** A retry does not wait for the try before it, as the caller's connection may have broken at any time. */
    private void keepTrying(Runnable attempt) {
        attempt.run();
        sent.add(attempt);
        for (int left = world.random.nextInt(4); left > 0; left--) {
            world.clock.after(world.anyScale(MS / 10, PATIENT_NS), attempt);
        }
    }

    private Agent agentOf(String server) {
        Agent agent = agents.anyOf(server);
        if (world.chance(stallShare)) {
            scene.stall(agent.port(), 3 * MS);
        }
        return agent;
    }

    private Request.Key newKey() {
        long errorNs =
                world.chance(wrongClockShare) ? world.anyScale(10 * MS, 30 * SECOND) * world.pick(List.of(-1, 1)) : 0;
        long stamp = Math.max(1, (world.clock.nowNs() + scene.cluster.clockErrorNs + errorNs) / 1_000);
        List<Long> ids = world.random
                .longs(world.chance(0.2) ? 2 : 1)
                .map(id -> id | 1)
                .boxed()
                .toList();
        return new Request.Key(ids.get(0), stamp, null, ids);
    }

    /** A UUID in capitals has another id. */
    private Request.Key inAnySpelling(Request.Key key) {
        return new Request.Key(world.pick(key.spellings()), key.stamp(), null, key.spellings());
    }

    private long timeoutNs() {
        return world.anyScale(longestTimeoutNs / 10, longestTimeoutNs);
    }

    /** It reads the value that it replaces, so no two of its runs have the same answer. */
    private Action exchange(Condition... conditions) {
        return new Transaction(
                List.of(conditions), List.of(KEY), List.of(new Transaction.Write(KEY, Bytes.utf8("v" + ++values))));
    }

    private NewVolume anywhere(String name) {
        List<String> copies = world.pick(2, scene.servers);
        return new NewVolume(name, copies.get(0), copies.get(1));
    }
}
