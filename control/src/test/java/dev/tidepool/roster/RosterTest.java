package dev.tidepool.roster;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.SimCluster.Member;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.testing.SimHost;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Medium
class RosterTest {
    private final SimCluster cluster = new SimCluster(1, 36, 9, 3);

    @Test
    void nobodyIsReadyUntilTheClusterIsFounded() {
        cluster.infos.forEach(cluster::startEmpty);
        cluster.clock.runFor(10 * SECOND);
        assertThat(cluster.running()).noneMatch(node -> node.roster().ready());
        assertThat(cluster.apply(new RosterChange().stopRepair(true))).contains("not founded");
    }

    @Test
    void aReadyNodeHasEverythingEvenOnABadNetwork() {
        cluster.network.loss(0.1).duplication(0.1);
        cluster.infos.forEach(cluster::startEmpty);
        var serversWhenReady = new ArrayList<Integer>();
        for (Member node : cluster.running()) {
            node.view().listen(new RosterListener() {
                @Override
                public void becameReady() {
                    var names = new ArrayList<String>();
                    node.view().forEachServer((name, site) -> names.add(name));
                    serversWhenReady.add(names.size());
                }
            });
        }
        assertThat(cluster.found(5_000, 300)).isNull();
        assertThat(cluster.timeUntilAll(node -> node.roster().ready(), 30 * SECOND))
                .isNotNegative();
        assertThat(serversWhenReady).hasSize(36).containsOnly(5_000);
        RosterView view = cluster.node(20).view();
        assertThat(view.nodes()).containsExactlyInAnyOrderElementsOf(cluster.infos);
        assertThat(view.server("server-37")).isEqualTo(cluster.infos.get(1).site());
        assertThat(view.server("server-5000")).isNull();
        assertThat(view.shard(299)).isEqualTo(cluster.location(299, 0));
    }

    @Test
    void changesReachEveryNode() {
        cluster.founded(100, 8);
        var change = new RosterChange()
                .stopRepair(true)
                .addServer("late", cluster.infos.get(0).site());
        assertThat(cluster.apply(change.setRole("node-5", NodeRole.DRAINING).setRole("node-6", NodeRole.REMOVED)))
                .isNull();
        cluster.clock.runFor(SECOND);
        for (Member node : cluster.running(info -> !info.name().equals("node-6"))) {
            assertThat(node.view().repairStopped()).isTrue();
            assertThat(node.view().server("late")).isNotNull();
            assertThat(node.view().role(NodeInfo.idOf("node-5"))).isEqualTo(NodeRole.DRAINING);
            assertThat(node.view().nodeIds()).hasSize(35).doesNotContain(NodeInfo.idOf("node-6"));
        }
    }

    @Test
    void theLatestGenerationOfAShardWinsWhateverTheOrder() {
        cluster.founded(0, 8);
        cluster.node(3).roster().publishShard(7, cluster.location(7, 5));
        cluster.clock.runFor(SECOND);
        cluster.node(9).roster().publishShard(7, cluster.location(7, 4));
        cluster.clock.runFor(SECOND);
        assertThat(cluster.running())
                .allMatch(node -> cluster.location(7, 5).equals(node.view().shard(7)));
    }

    @Test
    void aHealedCutIsMendedWithoutShippingTheWholeRoster() {
        cluster.founded(40_000, 64);
        List<Member> zone = cluster.running(node -> node.site().zone().equals("z1"));
        cluster.network.isolate(SimCluster.ids(zone));
        zone.get(0).roster().publishShard(1, cluster.location(1, 1));
        assertThat(cluster.apply(new RosterChange()
                        .addServer("late", cluster.infos.get(0).site())))
                .isNull();
        cluster.clock.runFor(20 * SECOND);
        assertThat(zone).allMatch(node -> node.view().server("late") == null);
        long before = bytesSent();
        cluster.network.heal();
        assertThat(cluster.timeUntilAlike(10 * SECOND)).isNotNegative();
        assertThat(bytesSent() - before).isLessThan(300_000);
        assertThat(zone.get(0).view().server("late")).isNotNull();
        assertThat(cluster.node(0).view().shard(1)).isEqualTo(cluster.location(1, 1));
    }

    @Test
    void aWipedNodeOverridesWhatWasKnownOfIt() {
        cluster.founded(100, 8);
        var moved = new NodeInfo("node-7", new Site("z0", "r0"), "elsewhere", "127.0.0.1:1");
        Member wiped = cluster.startEmpty(moved);
        cluster.clock.runFor(3 * SECOND);
        for (Member node : cluster.running()) {
            assertThat(node.view().node("node-7")).isEqualTo(moved);
            assertThat(node.view().incarnation(moved.id()))
                    .isEqualTo(wiped.store().incarnation());
        }
    }

    @Test
    void allSeedsWipedAtOnceGetTheRosterBack() {
        cluster.founded(100, 8);
        List<Member> wiped = cluster.infos.subList(0, cluster.seeds.size()).stream()
                .map(cluster::startEmpty)
                .toList();
        cluster.clock.runFor(5 * SECOND);
        assertThat(wiped).allMatch(seed -> seed.roster().ready());
    }

    @Test
    void aNodeThatNobodyListedJoinsThroughASeed() {
        cluster.founded(100, 8);
        Member joined = cluster.startEmpty(new NodeInfo("extra", new Site("z0", "r0"), "m", "127.0.0.1:2"));
        assertThat(cluster.timeUntilAll(node -> node.view().node(joined.id()) != null, 3 * SECOND))
                .isNotNegative();
    }

    /** A bar could pass over them: the three disks may be lost, and then nobody has heard of the newcomers. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void newcomersThatOnlyThreeNodesKnowOfCannotTellThatTheyHaveEveryBar(int count) {
        var cluster = new SimCluster(1, 9, 9, 3).founded(0, 0);
        List<Integer> three = cluster.seeds.subList(0, 3);
        List<Integer> others = cluster.infos.stream()
                .map(NodeInfo::id)
                .filter(node -> !three.contains(node))
                .toList();
        cluster.network.isolate(others::contains);
        List<Member> joined = IntStream.range(0, count)
                .mapToObj(i -> new NodeInfo("extra" + i, new Site("z0", "r0"), "m" + i, "127.0.0.1:" + (2 + i)))
                .map(cluster::startEmpty)
                .toList();
        cluster.clock.runFor(120 * SECOND);
        assertThat(joined).allMatch(node -> node.roster().freshness().isCurrent());
        assertThat(joined).noneMatch(node -> node.roster().hasAllSaved());

        cluster.network.heal();
        cluster.clock.runFor(5 * SECOND);
        assertThat(joined).allMatch(node -> node.roster().hasAllSaved());
    }

    @Test
    void nodesThatRejoinAfterMostDisksAreLostBecomeCurrent() {
        cluster.founded(0, 0);
        cluster.infos.subList(1, 36).forEach(cluster::startEmpty);
        assertThat(cluster.timeUntilAll(node -> node.roster().hasAllSaved(), 120 * SECOND))
                .isNotNegative();
    }

    @Test
    void aRestartedNodeIsReadyAtOnceWithoutAnyPeer() {
        List<Member> before = cluster.founded(100, 8).running();
        before.forEach(cluster::kill);
        Member restarted = cluster.start(before.get(8).info(), before.get(8).store());
        assertThat(restarted.roster().ready()).isTrue();
        assertThat(restarted.root()).isEqualTo(before.get(8).root());
        assertThat(restarted.view().nodes()).hasSize(36);
    }

    @Test
    void aRoleForNoNodeIsRefusedWithTheReason() {
        cluster.founded(100, 8);
        assertThat(cluster.apply(new RosterChange().setRole("nobody", NodeRole.DRAINING)))
                .contains("no node named nobody");
    }

    @Test
    void oneRackNameOnBothSidesOfACutMakesARackInEachZone() {
        cluster.founded(0, 0);
        List<Integer> away =
                cluster.running().stream().skip(20).limit(4).map(Member::id).toList();
        cluster.network.isolate(away::contains);
        assertThat(cluster.apply(new RosterChange().addServer("a", new Site("z0", "new-rack"))))
                .isNull();
        cluster.network.heal();
        cluster.network.isolate(node -> node < 0 || away.contains(node));
        var editor = new RosterEditor(cluster.client(new HashSet<>(away)), away, node -> {});
        var confirmed = new ArrayList<Boolean>();
        editor.apply(
                new RosterChange().addServer("b", new Site("z1", "new-rack")),
                problem -> confirmed.add(problem == null));
        cluster.clock.runFor(60 * SECOND);
        assertThat(confirmed).containsExactly(true);

        cluster.network.heal();
        assertThat(cluster.timeUntilAlike(30 * SECOND)).isNotNegative();
        assertThat(cluster.apply(new RosterChange().addServer("c", new Site("z2", "new-rack"))))
                .isNull();
        Member joined = cluster.startEmpty(new NodeInfo("n", new Site("z1", "new-rack"), "m", "127.0.0.1:2"));
        cluster.clock.runFor(3 * SECOND);
        assertThat(cluster.node(0).view().node("n")).isEqualTo(joined.info());
        assertThat(cluster.node(0).view().racks())
                .filteredOn(rack -> rack.isCalled("new-rack"))
                .hasSize(3);
    }

    @Test
    void manyEditorsOfNewRacksAllSucceedBesideADeadNode() {
        cluster.founded(0, 0);
        int dead = cluster.node(20).id();
        cluster.network.isolate(node -> node == dead);
        var confirmed = new ArrayList<Boolean>();
        for (int rack = 0; rack < 16; rack++) {
            var change = new RosterChange().addServer("in-" + rack, new Site("z0", "new-" + rack));
            cluster.editor().apply(change, problem -> confirmed.add(problem == null));
        }
        cluster.clock.runFor(30 * SECOND);
        assertThat(confirmed).hasSize(16).containsOnly(true);
    }

    @Test
    void aRemovedNodeIsToldNotToRunAndARelabelledOneIsNot() {
        cluster.founded(0, 0);
        var causes = new HashMap<String, String>();
        Member removed = cluster.node(8);
        Member stray = cluster.startEmpty(new NodeInfo("stray", new Site("z1", "r0"), "m0-0", "127.0.0.1:2"));
        for (Member member : List.of(removed, stray, cluster.node(7))) {
            member.roster()
                    .own()
                    .guardWith(
                            taken -> taken.accept(false),
                            cause -> causes.put(member.info().name(), cause));
        }
        assertThat(cluster.apply(new RosterChange().setRole(removed.info().name(), NodeRole.REMOVED)))
                .isNull();
        cluster.clock.runFor(20 * SECOND);
        assertThat(causes).hasSize(1);
        assertThat(causes.get(removed.info().name())).contains("removed");
    }

    @Test
    void namesThatGiveOneIdAreRefused() {
        cluster.founded(0, 0);
        var byId = new HashMap<Integer, String>();
        String name;
        String twin;
        do {
            name = "twin-" + byId.size();
            twin = byId.put(NodeInfo.idOf(name), name);
        } while (twin == null);
        Site site = cluster.infos.get(0).site();
        assertThat(cluster.apply(new RosterChange().addNode(new NodeInfo(twin, site, "m", "127.0.0.1:2"))))
                .isNull();
        assertThat(cluster.apply(new RosterChange().addNode(new NodeInfo(name, site, "m", "127.0.0.1:3"))))
                .contains("give the same id");

        var causes = new ArrayList<String>();
        cluster.startEmpty(new NodeInfo(name, site, "m", "127.0.0.1:3"))
                .roster()
                .own()
                .guardWith(taken -> taken.accept(false), causes::add);
        cluster.clock.runFor(20 * SECOND);
        assertThat(causes).first().asString().contains("give the same id");
    }

    @Test
    void aChangeIsConfirmedOnlyWhenFourNodesSavedIt() {
        cluster.founded(0, 0);
        List<MemoryStore> stores = cluster.running().stream().map(Member::store).toList();
        stores.subList(3, 36).forEach(store -> store.reportFault("the disk is full"));
        assertThat(cluster.apply(new RosterChange().stopRepair(true))).contains("only 3 nodes saved");
        stores.get(30).reportFault(null);
        assertThat(cluster.apply(new RosterChange().stopRepair(true))).isNull();
    }

    @Test
    void aLaterChangeWinsThoughItsEditorReadAStaleCopy() {
        cluster.founded(0, 0);
        cluster.network.cut(node -> node > 0, node -> node > 0); // No gossip.
        RosterEditor editor = cluster.editor();
        editor.reader().fetch(SECOND, fetched -> {});
        cluster.clock.runFor(SECOND);
        assertThat(cluster.apply(new RosterChange().set("colour", "yellow"))).isNull();
        var outcomes = new ArrayList<Boolean>();
        editor.apply(new RosterChange().set("colour", "red"), refusal -> outcomes.add(refusal == null));
        cluster.clock.runFor(SECOND);
        assertThat(outcomes).containsExactly(true);
        cluster.network.heal();
        assertThat(cluster.timeUntilAlike(20 * SECOND)).isNotNegative();
        assertThat(cluster.node(30).view().setting("colour")).isEqualTo("red");
    }

    @ParameterizedTest
    @EnumSource(names = {"ACTIVE", "DRAINING"})
    void aRemovalOutlastsAnyRoleThatComesThroughAStaleCopy(NodeRole role) {
        cluster.founded(0, 0);
        int removed = cluster.infos.get(30).id();
        RosterView stale = cluster.node(20).view();
        cluster.network.cut(node -> node > 0, node -> node > 0); // No gossip.
        assertThat(cluster.apply(new RosterChange().setRole("node-30", NodeRole.REMOVED)))
                .isNull();
        for (int i = 0; i < 3; i++) {
            stale.ledger.merge(new RosterChange().setRole("node-30", role).entries(stale));
        }
        assertThat(cluster.apply(new RosterChange().setRole("node-30", role))).contains("removed, for good");
        cluster.network.heal();
        cluster.clock.runFor(30 * SECOND);
        assertThat(cluster.running(info -> info.id() != removed))
                .allMatch(node -> node.view().role(removed) == NodeRole.REMOVED);
    }

    @Test
    void aRemovalByAnEarlierReleaseBecomesFinalToo() {
        cluster.founded(0, 0);
        int removed = cluster.infos.get(30).id();
        RosterView view = cluster.node(20).view();
        Entry removal = RosterChange.removalEntry(removed);
        view.ledger.merge(List.of(new Entry(removal.key(), 1, removal.value())));
        view.ledger.merge(new RosterChange()
                .setRole("node-30", NodeRole.ACTIVE).entries(view).stream()
                        .map(active -> new Entry(active.key(), 2, active.value()))
                        .toList());
        assertThat(view.role(removed)).isEqualTo(NodeRole.REMOVED);
    }

    @Test
    void andItsRepeatIsNotToldToOutbidThat() {
        cluster.founded(0, 0);
        Entry removal = RosterChange.removalEntry(cluster.infos.get(30).id());
        var save = new RosterMethods.Save(false, List.of(new Entry(removal.key(), 1, removal.value())));
        SimHost host = cluster.network.start(-77);
        var rpc = new Rpc(host, host, new SplittableRandom(1));
        var answers = new ArrayList<RosterMethods.Saved>();
        for (int tries = 0; tries < 2; tries++) {
            rpc.ask(List.of(cluster.node(20).id()), RosterMethods.SAVE, Priority.CLIENT, save, SECOND, answers::add);
            cluster.clock.runFor(SECOND);
        }
        assertThat(answers).hasSize(2).allMatch(saved -> saved.newer().isEmpty());
    }

    @Test
    void anEarlierRevocationThatWasRepeatedBeyondACutDoesNotLowerTheGeneration() {
        cluster.founded(0, 0);
        Member away = cluster.node(20);
        cluster.network.isolate(node -> node == away.id());
        for (long now = 100; now < 103; now++) {
            away.view().ledger.merge(new RosterChange().revoke("hosts", now).entries(away.view()));
        }
        assertThat(cluster.apply(new RosterChange().revoke("hosts", 200))).isNull();
        cluster.network.heal();
        assertThat(cluster.timeUntilAlike(30 * SECOND)).isNotNegative();
        assertThat(away.view().generationOf("hosts")).isEqualTo(200);
    }

    @Test
    void aBarThatReachesEveryNodeBeatsAnEarlierUnbarThatFewHaveHeardOf() {
        cluster.founded(10, 0);
        cluster.network.cut(node -> node > 0, node -> node > 0); // No gossip.
        RosterView informed = cluster.node(20).view();
        informed.ledger.merge(new RosterChange().barServer("server-1", false).entries(informed));
        assertThat(cluster.apply(new RosterChange().barServer("server-1", true)))
                .isNull();
        cluster.network.heal();
        assertThat(cluster.timeUntilAlike(30 * SECOND)).isNotNegative();
        assertThat(cluster.running()).allMatch(node -> node.view().barred("server-1"));
    }

    @Test
    void aFreshCopyHasEachConfirmedChangeOrIsNotGiven() {
        cluster.founded(0, 0);
        cluster.network.cut(node -> node > 0, node -> node > 0); // No gossip.
        RosterEditor editor = cluster.editor();
        editor.reader().fetch(SECOND, fetched -> {});
        cluster.clock.runFor(SECOND);
        cluster.network.cut(node -> node < 0, cluster.seeds::contains);
        editor.apply(
                new RosterChange().set("colour", "red"),
                problem -> assertThat(problem).isNull());
        cluster.clock.runFor(10 * SECOND);
        List<Member> holders = cluster.running().stream()
                .filter(node -> node.view().setting("colour") != null)
                .toList();
        assertThat(holders).hasSize(4);
        cluster.network.heal();
        cluster.network.cut(node -> node > 0, node -> node > 0);

        holders.subList(0, 3).forEach(cluster::kill);
        assertThat(freshColour()).containsExactly("red");
        cluster.kill(holders.get(3));
        assertThat(freshColour()).containsExactly("not fresh");
    }

    private List<String> freshColour() {
        RosterReader reader = cluster.editor().reader();
        var ended = new ArrayList<String>();
        reader.fetchFresh(
                5 * SECOND,
                fresh -> ended.add(fresh ? String.valueOf(reader.view().setting("colour")) : "not fresh"));
        cluster.clock.runFor(10 * SECOND);
        return ended;
    }

    @Test
    void aDirectoryOutlivesItsSeedsAndFetchesWhenItMeetsAStranger() {
        cluster.founded(1_000, 8);
        var known = new HashSet<>(cluster.seeds);
        var directory = new NodeDirectory(cluster.client(known), cluster.seeds, node -> known.add(node.id()));
        directory.start(() -> {});
        cluster.clock.runFor(SECOND);
        assertThat(directory.nodes()).containsExactlyInAnyOrderElementsOf(cluster.infos);

        Member joined = cluster.startEmpty(new NodeInfo("extra", new Site("z0", "r0"), "m", "127.0.0.1:2"));
        cluster.clock.runFor(2 * SECOND);
        cluster.running(node -> cluster.seeds.contains(node.id())).forEach(cluster::kill);
        assertThat(directory.node(joined.id())).isNull();
        directory.met(joined.id());
        cluster.clock.runFor(3 * SECOND);
        assertThat(directory.node(joined.id())).isEqualTo(joined.info());
    }

    private long bytesSent() {
        return cluster.running().stream()
                .mapToLong(node -> node.host().bytesSent())
                .sum();
    }
}
