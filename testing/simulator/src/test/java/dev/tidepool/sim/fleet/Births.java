package dev.tidepool.sim.fleet;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Founder;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.RosterView;
import dev.tidepool.sim.check.Chronicle;
import dev.tidepool.sim.check.NameTestimony;
import dev.tidepool.sim.check.Question;
import dev.tidepool.sim.world.Machine;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.Weather;
import dev.tidepool.sim.world.Wires;
import dev.tidepool.sim.world.World;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Founds the cluster and creates and deletes volumes, with rivals at work and some of them dying halfway. */
final class Births {
    private static final long LIMIT_NS = 600 * Scheduler.SECOND;
    private static final int MAX_FOUNDING_TRIES = 3;

    private final World world;
    private final Cluster cluster;
    private final Chronicle chronicle;
    private final NameTestimony testimony;

    /** The cells that some creator was told have their name. */
    private final Set<Long> acknowledged = new LinkedHashSet<>();

    private RosterView roster;

    Births(World world, Cluster cluster, Chronicle chronicle) {
        this.world = world;
        this.cluster = cluster;
        this.chronicle = chronicle;
        this.testimony = new NameTestimony(world);
    }

    void found(int shards, int rivals) {
        if (rivals > 0) {
            world.wires.setWeather(Weather.draw(world));
            world.clock.after(Scheduler.SECOND, () -> world.wires.setWeather(Weather.FAIR));
        }
        for (int i = 0; i < rivals; i++) {
            long spanNs = world.anyScale(20 * Scheduler.MS, Scheduler.SECOND);
            Wires.Port port = mortalClient(spanNs);
            new Founder(port.newRpc(), cluster.seeds, node -> {})
                    .found(cluster.infos, cluster.servers, shards, any -> {});
            Machine unlucky = world.pick(cluster.machines);
            world.clock.after(world.random.nextLong(spanNs), () -> {
                unlucky.losePower();
                unlucky.start();
            });
        }
        var founder = new Founder(cluster.newClient().newRpc(), cluster.seeds, node -> {});
        Optional<String> problem = Optional.of("not tried");
        for (int tries = 0; tries < MAX_FOUNDING_TRIES && problem.isPresent(); tries++) {
            problem = world.await(
                    "founding",
                    LIMIT_NS,
                    done -> founder.found(
                            cluster.infos, cluster.servers, shards, why -> done.accept(Optional.ofNullable(why))));
        }
        Violation.unless(problem.isEmpty(), "founding fails, though all nodes run: %s", problem);
        roster = founder.roster();
        world.runFor(Scheduler.SECOND);
    }

    /** Returns the cells. */
    List<Long> createAll(int count) {
        var volumes = new ArrayList<NewVolume>();
        while (volumes.size() < count) {
            volumes.add(anywhere("volume-" + volumes.size()));
        }
        var cells = new ArrayList<Long>();
        Creator.Listener listener = (position, creation) -> {
            Violation.unless(creation.status() == Creation.Status.CREATED, "creation fails: %s", creation);
            heard(creation);
            cells.add(creation.route().cell());
        };
        var creator = new Creator(cluster.newClient().newRpc(), roster);
        world.<Boolean>await(
                "creation",
                LIMIT_NS,
                done -> creator.createAll(volumes, Creator.Share.ALL, listener, () -> done.accept(true)));
        return cells;
    }

    void race(String name) {
        for (int left = 1 + world.random.nextInt(3); left > 0; left--) {
            create(anywhere(name), world.chance(0.5) ? () -> delete(name) : () -> {});
        }
    }

    /** Someone reads the name soon after, and then one of its old copies creates it anew and asks in its old epoch. */
    void delete(String name) {
        ask(mortalClient(10 * Scheduler.MS), name, Question.DELETE_NAME, () -> {});
        world.clock.after(
                world.anyScale(Scheduler.MS, 100 * Scheduler.MS),
                () -> ask(cluster.newClient(), name, Question.READ, () -> takeOver(name)));
    }

    private void takeOver(String name) {
        chronicle.newestOfAll().stream()
                .filter(state -> state.name().equals(name))
                .map(CellState::record)
                .max(Comparator.comparingLong(VolumeRecord::epoch))
                .ifPresent(old -> create(
                        new NewVolume(name, old.primary(), world.chance(0.5) ? null : old.secondary()),
                        () -> ask(cluster.newClient(), name, Question.promote(old.primary(), old.epoch()), () -> {})));
    }

    private void create(NewVolume volume, Runnable then) {
        new Creator(mortalClient(30 * Scheduler.MS).newRpc(), roster)
                .create(volume, testimony.open(volume).andThen(this::heard).andThen(creation -> then.run()));
    }

    private void ask(Wires.Port client, String name, Question question, Runnable then) {
        new Volumes(client.newRpc(), new ShardMap(roster, null))
                .submit(
                        name,
                        Request.of(question.action(), 5 * Scheduler.SECOND),
                        testimony.open(name, question).andThen(outcome -> then.run()));
    }

    /** Of all the cells that ever had one name, at most one lives, their epochs do not overlap, and the answers agree. */
    void check(Set<Long> named) {
        testimony.verify();
        var lastOfName = new HashMap<String, CellState>();
        List<CellState> inOrder = acknowledged.stream()
                .map(chronicle::newest)
                .sorted(Comparator.comparingLong(state -> state.record().epoch()))
                .toList();
        for (CellState state : inOrder) {
            Violation.unless(state.deleted() || named.contains(state.cell()), "the catalog lost %s", state);
            CellState earlier = lastOfName.put(state.name(), state);
            if (earlier != null) {
                world.reach("creation: a name was used again");
                long firstEpoch = chronicle.states(state.cell()).get(0).record().epoch();
                Violation.unless(
                        earlier.deleted() && earlier.record().epoch() < firstEpoch,
                        "one name, two volumes: %s and %s",
                        earlier,
                        state);
            }
        }
    }

    private void heard(Creation creation) {
        world.reach("creation: " + creation.status());
        if (creation.route() != null) {
            acknowledged.add(creation.route().cell());
        }
    }

    private NewVolume anywhere(String name) {
        List<String> copies = world.pick(2, cluster.servers.keySet());
        return new NewVolume(name, copies.get(0), copies.get(1));
    }

    private Wires.Port mortalClient(long lifeNs) {
        Wires.Port port = cluster.newClient();
        if (world.chance(0.5)) {
            world.clock.after(world.random.nextLong(lifeNs), port.loop::kill);
        }
        return port;
    }
}
