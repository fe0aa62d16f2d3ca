package dev.tidepool.watch;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.Site;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.watch.ServerNews.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowTest {
    private static final int HOST = -7;

    /** A cluster of five racks, and a follower of s0. */
    private static final class Scene {
        final Pool pool;
        final Node node;
        final SimHost host;
        final Follower follower;
        final Volumes routes;
        final Watcher watcher;
        final List<String> told = new ArrayList<>();
        final Map<String, VolumeRecord> held = new TreeMap<>();
        final Map<String, Long> epochs = new TreeMap<>();

        Scene(long seed, int nodes, int volumes) {
            pool = new Pool(seed, nodes, 5, 1, volumes);
            node = pool.at(pool.id(0)).node();
            host = pool.network.start(HOST);
            var rpc = new Rpc(host, host, new SplittableRandom(seed + 99));
            var roster = node.roster().view();
            var shards = new ShardMap(roster, null);
            routes = new Volumes(rpc, shards);
            watcher = new Watcher(rpc, routes);
            follower = new Follower(rpc, watcher, roster::nodes, "s0", this::hear)
                    .listingWith(new Inventory(rpc, shards, roster::nodes, List.of(pool.id(0)), known -> {}));
            pool.within(5 * SECOND, () -> told.contains("CURRENT"));
            assertThat(held).hasSize(volumes * 2 / 5);
            pool.clock.runFor(SECOND);
            told.clear();
        }

        private void hear(ServerNews news) {
            String volume = news.volume();
            VolumeRecord record = news.record();
            told.add(news.kind() + (volume == null ? "" : " " + volume) + (record == null ? "" : " " + record.epoch()));
            if (record != null) {
                assertThat(record.epoch()).isGreaterThan(epochs.getOrDefault(volume, 0L));
                epochs.put(volume, record.epoch());
            }
            if (news.kind() == Kind.HELD) {
                held.put(volume, record);
            } else if (volume != null) {
                assertThat(held.remove(volume)).isNotNull();
            }
        }

        void create(String volume) {
            create(volume, "s0", "s1");
        }

        Creation create(String volume, String primary, String secondary) {
            return pool.await(done -> new Creator(node.rpc(), node.roster().view())
                    .create(new NewVolume(volume, primary, secondary), done));
        }

        Outcome run(String volume, Action action) {
            return pool.await(done -> node.submit(volume, Request.of(action, 5 * SECOND), done));
        }

        void tells(long withinNs, String... news) {
            pool.clock.runFor(withinNs);
            assertThat(told).containsExactly(news);
            told.clear();
        }
    }

    @Test
    @Medium
    void tellsOfEachVolumeThatComesChangesOrGoes() {
        var scene = new Scene(1, 20, 3_000);
        scene.create("new");
        scene.tells(200 * MS, "HELD new 1");
        scene.run("v2", new Action.Attach("s2", 1, "s0"));
        scene.tells(200 * MS, "HELD v2 2");
        scene.run("v2", new Action.Promote("s0", 2));
        scene.run("v3", new Action.Promote("s3", 1));
        scene.tells(200 * MS, "HELD v2 3");
        scene.run("v0", new Action.Promote("s1", 1));
        scene.tells(200 * MS, "LEFT v0 2");
        scene.run("v0", new Action.Attach("s1", 2, "s0"));
        scene.tells(200 * MS, "HELD v0 3");
        scene.run("new", new Action.Delete());
        scene.create("new");
        scene.tells(200 * MS, "DELETED new", "HELD new 3");
        scene.follower.close();
        scene.create("late");
        scene.tells(2 * WatchTimes.LEASE_NS);
        assertThat(scene.watcher.size()).isZero();
    }

    @Test
    void followsAMoveWithNoRead() {
        var scene = new Scene(1, 20, 5);
        int dead = scene.pool.members(0).stream()
                .filter(node -> node != scene.pool.id(0))
                .findFirst()
                .orElseThrow();
        scene.pool.kill(dead);
        Route route = Objects.requireNonNull(scene.routes.route("v0"));
        scene.pool.within(120 * SECOND, () -> !route.location().nodes().contains(dead));
        assertThat(Objects.requireNonNull(route.stateOrOutline()).membership().nodes())
                .contains(dead);
        scene.run("v0", new Action.Promote("s0", 1));
        scene.tells(200 * MS, "HELD v0 2");
    }

    @Test
    void isNotCurrentWhileItHasYetToReadAChangeThatItHasHeardOf() {
        var pool = new Pool(1, 20, 5, 1, 1);
        SimHost host = pool.network.start(HOST);
        var rpc = new Rpc(host, host, new SplittableRandom(5));
        var roster = pool.at(pool.id(0)).node().roster().view();
        var shards = new ShardMap(roster, null);
        var told = new ArrayList<Kind>();
        var follower = new Follower(
                rpc, new Watcher(rpc, new Volumes(rpc, shards)), roster::nodes, "s0", news -> told.add(news.kind()));
        pool.within(SECOND, () -> told.contains(Kind.HELD));

        pool.network.cutMethod(MethodCode.LEAD_QUESTION.code);
        pool.drive(pool.newest(pool.routes.get(0).cell()), new Action.Delete());
        pool.clock.runFor(200 * MS);
        follower.listingWith(new Inventory(rpc, shards, roster::nodes, List.of(pool.id(0)), known -> {}));
        pool.clock.runFor(SECOND);
        assertThat(told).containsExactly(Kind.HELD);

        pool.network.heal();
        pool.within(10 * SECOND, () -> told.contains(Kind.CURRENT));
        assertThat(told).containsSubsequence(Kind.DELETED, Kind.CURRENT);
    }

    @Test
    void findsACellThatGetsItsNameLate() {
        var scene = new Scene(1, 20, 0);
        scene.pool.network.cutMethod(MethodCode.CATALOG_CLAIM.code);
        var host = scene.pool.network.start(HOST - 1);
        new Creator(
                        new Rpc(host, host, new SplittableRandom(5)),
                        scene.node.roster().view())
                .create(new NewVolume("new", "s0", "s1"), done -> {});
        scene.tells(2 * SECOND);
        scene.pool.network.heal();
        scene.tells(4 * SECOND, "HELD new 1");
    }

    @Test
    @Medium
    void saysThatItIsBehindInACutThatOutlastsItsLeases() {
        var scene = new Scene(1, 20, 0);
        scene.pool.network.isolate(party -> party == HOST);
        scene.tells(3 * WatchTimes.LEASE_NS, "BEHIND");
        scene.create("new");
        scene.pool.network.heal();
        scene.tells(6 * SECOND, "HELD new 1", "CURRENT");
    }

    @Test
    @Medium
    void isBehindAfterAPauseUntilItHasAskedAgain() {
        var scene = new Scene(1, 20, 0);
        scene.host.pause();
        scene.pool.network.isolate(party -> party == HOST);
        scene.create("new");
        scene.pool.clock.runFor(2 * WatchTimes.LEASE_NS);
        scene.pool.network.heal();
        scene.host.resume();
        scene.tells(6 * SECOND, "BEHIND", "HELD new 1", "CURRENT");
    }

    @Test
    @Medium
    void saysThatItIsBehindWhenAFewSilentNodesHideAVolume() {
        var scene = new Scene(1, 20, 0);
        Pool pool = scene.pool;
        Route route = Objects.requireNonNull(scene.create("far", "s2", "s3").route());
        pool.clock.runFor(SECOND);
        pool.change(new RosterChange().stopRepair(true)); // One newcomer in reach would lead a read of it.
        pool.network.cut(route.location().nodes()::contains, to -> to == HOST);
        scene.run("far", new Action.Attach("s2", 1, "s0"));
        scene.tells(25 * SECOND, "BEHIND");
        scene.tells(WatchTimes.LEASE_NS);
        pool.network.heal();
        scene.tells(6 * SECOND, "HELD far 2", "CURRENT");
    }

    @Test
    @Medium
    void listsStandInForNodesThatAreDrainedAndStoppedUntilACutHidesACell() {
        var scene = new Scene(1, 20, 0);
        Pool pool = scene.pool;
        List<Integer> drained = IntStream.range(9, 20).mapToObj(pool::id).toList();
        pool.infos
                .subList(9, 20)
                .forEach(node -> pool.change(new RosterChange().setRole(node.name(), NodeRole.DRAINING)));
        pool.clock.runFor(2 * WatchTimes.LEASE_NS);
        drained.forEach(pool::kill);
        scene.tells(30 * SECOND, "BEHIND", "CURRENT");
        scene.create("new");
        scene.run("new", new Action.Promote("s1", 1));
        pool.clock.runFor(SECOND);
        scene.told.clear();
        scene.tells(2 * WatchTimes.LEASE_NS);

        pool.network.cut(from -> from != pool.id(0), to -> to == HOST);
        scene.tells(25 * SECOND, "BEHIND");
    }

    /** The watches and the feeds notice a cut at times of their own, so it begins at each point of their rounds. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6, 9, 12, 15, 18, 21, 24, 27, 30})
    @Medium
    void isCurrentAgainOnlyWithAllThatHappenedInTheCut(int startSeconds) {
        var scene = new Scene(1, 10, 5);
        scene.tells(startSeconds * SECOND);
        scene.pool.network.isolate(party -> party == HOST);
        scene.create("new");
        scene.run("v0", new Action.Promote("s0", 1));
        scene.pool.within(25 * SECOND, () -> scene.told.contains("BEHIND"));
        scene.pool.network.heal();
        scene.pool.within(6 * SECOND, () -> scene.told.contains("CURRENT"));
        assertThat(scene.told).contains("HELD new 1", "HELD v0 2").endsWith("CURRENT");
    }

    /** The wiped members fetch the cell's state, and answer for it, though they never get their seats back. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    @Medium
    void saysThatItIsBehindWhenACellIsLostThoughMostOfItsMembersAnswer(int wiped) {
        var scene = new Scene(1, 10, 10);
        Pool pool = scene.pool;
        List<Integer> lost = pool.members(0).stream()
                .filter(member -> member != pool.id(0))
                .limit(4)
                .toList();
        lost.forEach(pool::losePower);
        lost.subList(0, wiped).forEach(pool::startEmpty);
        scene.tells(25 * SECOND, "BEHIND");
        scene.tells(WatchTimes.LEASE_NS);
    }

    @Test
    @Medium
    void butNotWhileItsWipedMembersAreRefilled() {
        var scene = new Scene(1, 10, 10);
        List<Integer> wiped = scene.pool.members(0).stream()
                .filter(member -> member != scene.pool.id(0))
                .limit(2)
                .toList();
        wiped.forEach(scene.pool::losePower);
        wiped.forEach(scene.pool::startEmpty);
        scene.tells(WatchTimes.LEASE_NS);
    }

    @Test
    @Medium
    void lostPacketsDoNotMakeItsFeedsSilent() {
        var scene = new Scene(1, 20, 0);
        scene.pool.network.lossAround(party -> party == HOST, 0.2);
        scene.tells(3 * WatchTimes.LEASE_NS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hearsOfAForcedDeletionFromTheMembersOrElseFromTheNextVolume(boolean noticesAreLost) {
        var scene = new Scene(1, 10, 5);
        Pool pool = scene.pool;
        if (noticesAreLost) {
            pool.network.isolate(party -> party == HOST);
        }
        long cell = pool.routes.get(0).cell();
        pool.members(0).forEach(member -> pool.at(member).node().replicas().erase(cell));
        List<Amendment> burial = List.of(new Amendment.Bury("v0", cell, 100, 0));
        scene.node.volumes().catalog().amend(burial, Priority.CLIENT, SECOND, reply -> {});
        pool.clock.runFor(2 * SECOND);
        assertThat(scene.told.contains("DELETED v0")).isNotEqualTo(noticesAreLost);
        pool.network.heal();
        scene.create("v0");
        scene.tells(SECOND, "DELETED v0", "HELD v0 102");
    }

    @Test
    @Medium
    void inALargeClusterItHearsOfCreationsFromItsOwnRack() {
        var scene = new Scene(1, Feeds.MAX_NODES + 36, 0);
        List<Integer> near = scene.pool.idsIn(0);
        for (int i = 0; i < 20; i++) {
            scene.pool.network.cut(from -> !near.contains(from), to -> to == HOST);
            scene.create("new" + i);
            scene.pool.clock.runFor(50 * MS);
            scene.pool.network.heal();
            scene.tells(900 * MS, "HELD new" + i + " 1");
        }
    }

    /** About one cell in 15 has no seat on the nodes that it asks. */
    @Test
    @Medium
    void inARackWithNoNodeItIsCurrentOnlyByRecentLists() {
        var pool = new Pool(1, 200, 10, 1, 0);
        pool.change(new RosterChange().addServer("far", new Site("z0", "bare")));
        pool.clock.runFor(5 * SECOND);
        Node node = pool.at(pool.id(0)).node();
        var roster = node.roster().view();
        SimHost host = pool.network.start(HOST);
        var rpc = new Rpc(host, host, new SplittableRandom(1));
        var shards = new ShardMap(roster, null);
        var told = new ArrayList<ServerNews>();
        new Follower(rpc, new Watcher(rpc, new Volumes(rpc, shards)), roster::nodes, "far", told::add)
                .listingWith(new Inventory(rpc, shards, roster::nodes, List.of(pool.id(0)), known -> {}));
        pool.within(5 * SECOND, () -> !told.isEmpty());

        for (int i = 0; i < 100; i++) {
            var volume = new NewVolume("new" + i, "far", null);
            pool.<Creation>await(done -> new Creator(node.rpc(), roster).create(volume, done));
        }
        pool.clock.runFor(2 * WatchTimes.RENEW_NS);

        assertThat(told).filteredOn(news -> news.kind() == Kind.HELD).hasSize(100);
        assertThat(told).noneMatch(news -> news.kind() == Kind.BEHIND);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    @Slow
    void endsUpRightAfterRandomChangesAndFaults(long seed) {
        var scene = new Scene(seed, 15, 10);
        var random = new SplittableRandom(Seeds.shifted(seed));
        Pool pool = scene.pool;
        for (int step = 0; step < 300; step++) {
            String volume = "v" + random.nextInt(10);
            int victim = pool.id(random.nextInt(1, 15));
            if (scene.run(volume, Transaction.READ) instanceof Outcome.Answered read) {
                VolumeRecord now = read.result().record();
                String other = now.primary().equals("s0") ? "s2" : "s0";
                switch (random.nextInt(9)) {
                    case 0 -> scene.run(volume, new Action.Delete());
                    case 1, 2 -> scene.run(volume, new Action.Attach(now.primary(), now.epoch(), other));
                    case 3, 4 ->
                        scene.run(
                                volume,
                                new Action.Promote(
                                        Objects.requireNonNullElse(now.secondary(), now.primary()), now.epoch()));
                    case 5 -> pool.network.isolate(party -> party == HOST);
                    case 6 -> {
                        pool.kill(victim);
                        pool.clock.runFor(random.nextLong(20 * SECOND));
                        pool.start(victim);
                    }
                    default -> pool.network.heal();
                }
            } else {
                scene.create(volume);
            }
            pool.clock.runFor(random.nextLong(random.nextBoolean() ? 20 * MS : 2 * SECOND));
        }
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        var truth = new TreeMap<String, VolumeRecord>();
        for (int i = 0; i < 10; i++) {
            if (scene.run("v" + i, Transaction.READ) instanceof Outcome.Answered read
                    && read.result().record().hasCopyOn("s0")) {
                truth.put("v" + i, read.result().record());
            }
        }
        assertThat(scene.held).isNotEmpty().isEqualTo(truth);
        assertThat(scene.told.lastIndexOf("CURRENT")).isGreaterThan(scene.told.lastIndexOf("BEHIND"));
    }
}
