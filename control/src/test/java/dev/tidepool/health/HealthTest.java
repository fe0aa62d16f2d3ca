package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.health.NodeState.DOWN;
import static dev.tidepool.health.NodeState.HELD;
import static dev.tidepool.health.NodeState.UP;
import static dev.tidepool.roster.SimCluster.ids;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.SimCluster;
import dev.tidepool.roster.SimCluster.Member;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.Seeds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three zones of four racks, each with two machines of three nodes. */
@ParameterizedClass
@MethodSource("seeds")
@Medium
class HealthTest {
    private static final long DETECTION_NS = 3_500 * Scheduler.MS;
    private static final long HOLD_NS = HealthSettings.DEFAULT.holdNs();

    private final long seed;
    private final SimCluster cluster;

    HealthTest(long seed) {
        this.seed = seed;
        cluster = new SimCluster(seed, 72, 12, 3).founded(0, 0);
    }

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("seeds", 2));
    }

    @Test
    void aKilledNodeIsDownEverywhereAndUpWithItsNewIncarnation() {
        Member victim = cluster.node(10);
        cluster.kill(victim);
        assertSoon(List.of(victim), DOWN, DETECTION_NS);
        Member wiped = cluster.startEmpty(victim.info());
        assertSoon(List.of(victim), UP, 2 * SECOND);
        assertThat(cluster.running())
                .allMatch(node ->
                        node.health().incarnation(victim.id()) == wiped.store().incarnation());
        assertThat(cluster.everDown).containsExactly(victim.id());
    }

    @Test
    void aPausedNodeIsDownAndAccusesNobodyWhenItResumes() {
        Member victim = cluster.node(10);
        victim.host().pause();
        cluster.clock.runFor(DETECTION_NS);
        assertThat(cluster.running())
                .allMatch(node -> node.equals(victim) || node.health().state(victim.id()) == DOWN);
        victim.host().resume();
        assertSoon(cluster.running(), UP, 1_500 * Scheduler.MS);
        cluster.clock.runFor(10 * SECOND);
        assertThat(cluster.everDown).containsExactly(victim.id());
    }

    /** Nodes that stall answer pings, but give no testimony. */
    @Test
    void busyPeersAreNoSignOfACut() {
        Member victim = cluster.node(10);
        var ring = new Ring(victim.view().nodes());
        var observers = ring.after(ring.position(victim.info()) + ring.size() - 4, 3, node -> true);
        cluster.network.cutMethod(MethodCode.HEALTH_PROBE.code);
        cluster.kill(victim);
        cluster.clock.runFor(DETECTION_NS);
        assertThat(cluster.running(observers::contains))
                .noneMatch(node -> node.health().cutOff());

        cluster.network.heal();
        assertSoon(List.of(victim), DOWN, DETECTION_NS);
    }

    @Test
    void aNodeThatItsObserversCannotReachIsNotEvicted() {
        Member victim = cluster.node(10);
        var ring = new Ring(victim.view().nodes());
        var observers = ring.after(ring.position(victim.info()) + ring.size() - 4, 3, node -> true);
        cluster.network.cut(ids(cluster.running(observers::contains)), ids(List.of(victim)));
        cluster.clock.runFor(60 * SECOND);
        assertThat(cluster.everDown).isEmpty();
    }

    @Test
    void aLossyNetworkEvictsNobody() {
        cluster.network.loss(0.2).duplication(0.1);
        cluster.clock.runFor(120 * SECOND);
        assertThat(cluster.everDown).isEmpty();
    }

    @Test
    void aDeafNodeIsDownAndEvictsNobody() {
        Member deaf = cluster.node(10);
        cluster.network.cut(node -> true, ids(List.of(deaf)));
        cluster.clock.runFor(30 * SECOND);
        assertThat(cluster.everDown).containsExactly(deaf.id());
        assertThat(deaf.health().cutOff()).isTrue();
    }

    @Test
    void aMachineIsRepairedAtOnceThoughItIsHalfItsRack() {
        List<Member> machine = cluster.running(node -> node.machine().equals("m4-0"));
        machine.forEach(cluster::kill);
        assertSoon(machine, DOWN, DETECTION_NS);
    }

    @Test
    void twoNodesAreRepairedAtOnceThoughTheyAreAWholeRack() {
        var small = new SimCluster(seed, 24, 12, 3).founded(0, 0);
        List<Member> rack = small.running(node -> node.site().rack().equals("r4"));
        rack.forEach(small::kill);
        small.clock.runFor(DETECTION_NS);
        for (Member dead : rack) {
            assertThat(small.running()).allMatch(node -> node.health().state(dead.id()) == DOWN);
        }
    }

    @Test
    void aDeadRackIsHeldAndRepairedInTheEnd() {
        List<Member> rack = cluster.running(node -> node.site().rack().equals("r4"));
        rack.forEach(cluster::kill);
        assertSoon(rack, HELD, DETECTION_NS);
        cluster.clock.runFor(HOLD_NS - 5 * SECOND);
        assertThat(cluster.everDown).isEmpty();
        assertSoon(rack, DOWN, 10 * SECOND);
    }

    @Test
    void anOperatorCanShortenTheHoldDuringAnOutage() {
        List<Member> rack = cluster.running(node -> node.site().rack().equals("r4"));
        rack.forEach(cluster::kill);
        cluster.clock.runFor(30 * SECOND);
        assertThat(cluster.apply(new RosterChange().holdRepair(60))).isNull();
        assertThat(cluster.everDown).isEmpty();
        assertSoon(rack, DOWN, 40 * SECOND);
    }

    @Test
    void aLoneDeathIsRepairedWhileAZoneIsHeld() {
        List<Member> zone = cluster.running(node -> node.site().zone().equals("z1"));
        zone.forEach(cluster::kill);
        assertSoon(zone, HELD, DETECTION_NS);
        cluster.clock.runFor(10 * SECOND);
        Member victim = cluster.node(3);
        cluster.kill(victim);
        assertSoon(List.of(victim), DOWN, DETECTION_NS);
        assertThat(cluster.everDown).containsExactly(victim.id());
    }

    /** On a fleet these were slow machines, which the storm or the news of the return had swamped. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aNodeThatFallsSilentForSecondsAsAZoneGoesOrReturnsKeepsItsSeats(int secondsBeforeTheReturn) {
        List<Member> zone = cluster.running(node -> node.site().zone().equals("z1"));
        cluster.network.isolate(ids(zone));
        cluster.clock.runFor(2 * SECOND);
        pauseFor(cluster.node(3), 5 * SECOND);
        cluster.clock.runFor(20 * SECOND);
        cluster.clock.after(secondsBeforeTheReturn * SECOND, cluster.network::heal);
        pauseFor(cluster.node(6), 5 * SECOND);

        assertSoon(cluster.running(), UP, 8 * SECOND);
        assertThat(cluster.everDown).isEmpty();
    }

    private void pauseFor(Member node, long pauseNs) {
        node.host().pause();
        cluster.clock.runFor(pauseNs);
        node.host().resume();
    }

    /** The held rack is a third of the zone, and the lone node half of what is left of its own rack. */
    @Test
    void aLoneDeathInARackOfTwoIsRepairedWhileAnotherRackIsHeld() {
        var small = new SimCluster(seed, 12, 4, 1).founded(0, 0);
        List<Member> shrunk = shrinkOneRackAndSilenceAnother(small);

        Member victim = shrunk.get(1);
        small.kill(victim);
        small.clock.runFor(DETECTION_NS);

        assertThat(small.running())
                .extracting(node -> node.health().state(victim.id()))
                .containsOnly(DOWN);
        assertThat(small.everDown).containsOnly(shrunk.get(0).id(), victim.id());
    }

    @Test
    void aThirdOfAZoneInRacksOfTwoIsHeld() {
        var small = new SimCluster(seed, 12, 6, 1).founded(0, 0);
        List<Member> racks =
                small.running(node -> List.of("r4", "r5").contains(node.site().rack()));
        racks.forEach(small::kill);
        small.clock.runFor(2 * HealthSettings.DEFAULT.graceNs());
        for (Member dead : racks) {
            assertThat(small.running()).allMatch(node -> node.health().state(dead.id()) == HELD);
        }
    }

    /** The pause between the kills stands for two diagnoses that arrive apart. The first looks like a lone death. */
    @Test
    void aRackOfTwoBesideAHeldRackCostsAtMostOneNodeItsSeats() {
        var small = new SimCluster(seed, 12, 4, 1).founded(0, 0);
        List<Member> shrunk = shrinkOneRackAndSilenceAnother(small);

        small.kill(shrunk.get(1));
        small.clock.runFor(SECOND / 5);
        small.kill(shrunk.get(2));
        small.clock.runFor(DETECTION_NS);

        assertThat(small.everDown)
                .contains(shrunk.get(0).id())
                .isSubsetOf(shrunk.stream().map(Member::id).toList())
                .hasSizeLessThan(3);
    }

    private static List<Member> shrinkOneRackAndSilenceAnother(SimCluster small) {
        List<Member> shrunk = small.running(node -> node.site().rack().equals("r2"));
        small.kill(shrunk.get(0));
        small.clock.runFor(10 * SECOND);
        small.running(node -> node.site().rack().equals("r3")).forEach(small::kill);
        small.clock.runFor(20 * SECOND);
        return shrunk;
    }

    @Test
    void aZoneThatIsLostBitByBitIsHeld() {
        List<Member> zone = cluster.running(node -> node.site().zone().equals("z1"));
        List<String> racks =
                zone.stream().map(node -> node.info().site().rack()).distinct().toList();
        for (String rack : racks.subList(0, 2)) {
            cluster.running(node -> node.site().rack().equals(rack)).forEach(cluster::kill);
            cluster.clock.runFor(10 * SECOND);
        }
        for (Member node : cluster.running(node -> node.site().zone().equals("z1"))) {
            cluster.kill(node);
            cluster.clock.runFor(5 * SECOND);
        }
        assertSoon(zone, HELD, DETECTION_NS);
        assertThat(cluster.everDown).isEmpty();
    }

    @Test
    void aRackThatReturnsSlowlyLosesOnlyTheNodeThatStaysAway() {
        List<Member> rack = cluster.running(node -> node.site().rack().equals("r4"));
        rack.forEach(cluster::kill);
        for (Member node : rack.subList(1, rack.size())) {
            cluster.clock.runFor(15 * SECOND);
            cluster.start(node.info(), node.store());
        }
        assertSoon(rack.subList(0, 1), DOWN, HealthSettings.DEFAULT.graceNs());
        assertThat(cluster.everDown).containsExactly(rack.get(0).id());
    }

    @Test
    void aNodeThatReturnsLateWaitsForTheRestOfItsRack() {
        List<Member> rack = cluster.running(node -> node.site().rack().equals("r4"));
        rack.forEach(cluster::kill);
        cluster.clock.runFor(15 * SECOND);
        for (Member node : rack) {
            cluster.start(node.info(), node.store());
            cluster.clock.runFor(8 * SECOND);
        }
        assertThat(cluster.everDown).isEmpty();
    }

    @Test
    void aNodeThatGrowsLateIsNotAccusedUntilItDies() {
        Member late = cluster.node(10);
        for (int stall = 0; stall < 40; stall++) {
            late.host().pause();
            cluster.clock.runFor(Math.min(stall, 25) * SECOND / 10);
            late.host().resume();
            cluster.clock.runFor(Scheduler.MS);
        }
        assertThat(cluster.everDown).isEmpty();
        cluster.kill(late);
        assertSoon(List.of(late), DOWN, 10 * SECOND + DETECTION_NS);
    }

    @Test
    void aZoneThatIsCutOffAndReturnsStartsNoRepair() {
        List<Member> zone = cluster.running(node -> node.site().zone().equals("z1"));
        cluster.network.isolate(ids(zone));
        cluster.clock.runFor(30 * SECOND);
        assertThat(cluster.running()).allMatch(node -> node.health().cutOff() == zone.contains(node));
        cluster.network.heal();
        assertSoon(cluster.running(), UP, 8 * SECOND);
        assertThat(cluster.everDown).isEmpty();
    }

    @Test
    void nodesThatWereAllApartSoonKnowThatTheyAreNoLongerCutOff() {
        cluster.network.cut(node -> true, node -> true);
        cluster.clock.runFor(6 * SECOND);
        assertThat(cluster.running()).allMatch(node -> node.health().cutOff());
        cluster.network.heal();
        assertSoon(cluster.running(), UP, 1_500 * Scheduler.MS);
    }

    @Test
    void slowSyncsOnAStarvedNodeAreNoCrawlingDisk() {
        Member starved = cluster.node(10);
        starved.store().reportSyncLag(300 * Scheduler.MS);
        for (int stall = 0; stall < 200; stall++) {
            starved.host().pause();
            cluster.clock.runFor(150 * Scheduler.MS);
            starved.host().resume();
        }
        assertThat(cluster.everDown).isEmpty();
    }

    @Test
    void aNodeThatKeepsComingBackIsWaitedForALittle() {
        Member flapping = cluster.node(10);
        for (NodeState expected : List.of(DOWN, DOWN, HELD, HELD)) {
            flapping.host().pause();
            cluster.clock.runFor(5 * SECOND);
            assertThat(cluster.node(0).health().state(flapping.id())).isEqualTo(expected);
            flapping.host().resume();
            cluster.clock.runFor(3 * SECOND);
        }
        cluster.kill(flapping);
        assertSoon(List.of(flapping), DOWN, 15 * SECOND + DETECTION_NS);
    }

    @Test
    void theSmallSideOfARaggedCutNeverRepairs() {
        var shuffled = new ArrayList<>(cluster.running());
        Collections.shuffle(shuffled, new Random(Seeds.shifted(seed)));
        List<Member> minority = shuffled.subList(0, 24);
        var repairs = new ArrayList<Integer>();
        for (Member node : minority) {
            node.health().onChange(other -> {
                if (node.health().state(other) == DOWN && !ids(minority).test(other)) {
                    repairs.add(other);
                }
            });
        }
        cluster.network.isolate(ids(minority));
        cluster.clock.runFor(HOLD_NS + 30 * SECOND);
        assertThat(minority).allMatch(node -> node.health().cutOff());
        cluster.network.heal();
        assertSoon(cluster.running(), UP, 10 * SECOND);
        assertThat(repairs).isEmpty();
        assertThat(cluster.everDown).allMatch(ids(minority)::test);
    }

    @Test
    void aClusterThatRestartsSlowlyEvictsNobody() {
        var nodes = new ArrayList<>(cluster.running());
        nodes.forEach(cluster::kill);
        Collections.shuffle(nodes, new Random(Seeds.shifted(seed)));
        for (Member node : nodes) {
            cluster.start(node.info(), node.store());
            cluster.clock.runFor(SECOND / 2);
        }
        assertSoon(nodes, UP, 8 * SECOND);
        assertThat(cluster.everDown).isEmpty();

        Member victim = cluster.node(10);
        cluster.kill(victim);
        assertSoon(List.of(victim), DOWN, DETECTION_NS);
    }

    @Test
    void aPauseOfTheWholeClusterEvictsNobody() {
        cluster.running().forEach(node -> node.host().pause());
        cluster.clock.runFor(20 * SECOND);
        for (Member node : cluster.running()) {
            node.host().resume();
            cluster.clock.runFor(30 * Scheduler.MS);
        }
        cluster.clock.runFor(10 * SECOND);
        assertThat(cluster.everDown).isEmpty();
    }

    @Test
    void aFailedDiskIsDownUntilItIsMended() {
        Member victim = cluster.node(10);
        victim.store().reportFault("the disk is full");
        assertSoon(List.of(victim), DOWN, DETECTION_NS);
        assertThat(cluster.node(0).health().diagnosis(victim.id())).isEqualTo(Diagnosis.BAD_DISK);
        victim.store().reportFault(null);
        assertSoon(List.of(victim), UP, SECOND);
    }

    @Test
    void onlyADiskThatKeepsCrawlingIsDown() {
        Member victim = cluster.node(10);
        victim.store().reportSyncLag(SECOND);
        cluster.clock.runFor(8 * SECOND);
        assertThat(cluster.everDown).isEmpty();
        assertSoon(List.of(victim), DOWN, 5 * SECOND);
    }

    @Test
    void disksThatAllCrawlStartNoRepair() {
        cluster.running().forEach(node -> node.store().reportSyncLag(SECOND));
        cluster.clock.runFor(30 * SECOND);
        assertThat(cluster.everDown).isEmpty();
    }

    private void assertSoon(List<Member> subjects, NodeState state, long limitNs) {
        Predicate<Member> agrees =
                node -> subjects.stream().allMatch(subject -> node.health().state(subject.id()) == state);
        assertThat(cluster.timeUntilAll(agrees, limitNs))
                .as("time until all say %s", state)
                .isNotNegative();
    }
}
