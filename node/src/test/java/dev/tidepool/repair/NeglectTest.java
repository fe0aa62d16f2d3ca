package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.health.NodeState;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.SimCore;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.NodeInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A short cell is mended in time, whatever goes on elsewhere and whatever its first driver knows. */
@Slow
class NeglectTest {
    @Test
    void aCellWhoseFirstDriverMissedItsStateOutlivesFourLostDisks() {
        var pool = new Pool(1, 24, 12, 3, 1);
        long cell = pool.routes.get(0).cell();
        List<Integer> founders = pool.members(0);
        int first = founders.indexOf(pool.drivers(0).get(0));
        int driver = pool.drivers(0).get(1);
        RaceTest.storm(pool);
        pool.kill(founders.get(first));
        assertThat(pool.clock.runUntil(() -> !pool.members(0).equals(founders), 15 * SECOND))
                .isTrue();
        int newcomer = pool.members(0).get(first);
        pool.network.cut(node -> true, node -> node == newcomer);
        pool.clock.runFor(100 * MS);
        pool.kill(driver); // It forgets that the newcomer is owed the state.
        pool.start(driver);
        pool.network.heal();
        assertThat(pool.at(newcomer).node().replicas().generation(cell)).isZero();

        keepWiping(pool, zone(pool, "z2").get(0));
        for (int lost = 2; lost < 6; lost++) {
            pool.startEmpty(pool.members(0).get((first + lost) % Seat.PER_CELL));
            pool.clock.runFor(8 * SECOND);
        }
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.Answered.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void othersStepInForADriverThatIsCutOffWhileLinksFlapElsewhere(int seed) {
        var pool = new Pool(seed, 24, 12, 3, 300);
        List<Integer> zone = zone(pool, "z0");
        int apart = zone.get(0);
        pool.network.cut(node -> node == apart, node -> node != apart && zone.contains(node));
        pool.network.cut(node -> node != apart && zone.contains(node), node -> node == apart);
        flap(pool, zone(pool, "z2").subList(0, 3), 1_400 * MS);
        pool.clock.runFor(15 * SECOND);
        isReplacedWithin(pool, zone.get(1), 15 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aLoneDeathIsRepairedWhileAnotherZonesUplinkFlaps(int seed) {
        var pool = new Pool(seed, 24, 12, 3, 300);
        flapTogether(pool, zone(pool, "z2"), 3 * SECOND);
        pool.clock.runFor(seed * 700L * MS);
        isReplacedWithin(pool, zone(pool, "z0").get(1), 15 * SECOND);
    }

    @Test
    void aRenewalDoesNotWaitForADeadMemberWhoseNeighboursKeepReturning() {
        var pool = new Pool(1, 24, 12, 3, 1, 4, volume -> 1);
        List<Integer> zone = zone(pool, "z2");
        List<Integer> members = pool.members(0);
        int dead = members.stream().filter(zone::contains).findFirst().orElseThrow();
        int rebooted =
                members.stream().filter(zone(pool, "z0")::contains).findFirst().orElseThrow();
        pool.kill(dead);
        flapTogether(pool, zone, 5 * SECOND);
        pool.clock.runFor(20 * SECOND);
        long cell = pool.routes.get(0).cell();
        Seat old = pool.newest(cell).membership().seatOf(rebooted);
        Set<Integer> apart = new HashSet<>(List.of(rebooted));
        pool.network.isolate(apart::contains);
        pool.clock.runFor(SECOND);
        pool.losePower(rebooted);
        apart.clear();
        pool.start(rebooted);
        pool.within(
                15 * SECOND,
                () -> !Objects.equals(pool.newest(cell).membership().seatOf(rebooted), old)
                        || (pool.newest(cell).isAnchored()
                                && pool.at(rebooted).node().replicas().trust().hasRejoined()));
    }

    @Test
    void cellsAtRiskDoNotWaitForWipedMembersThatAreSlow() {
        var pool = new Pool(1, 12, 6, 1, 6_000);
        for (int wiped : List.of(pool.id(4), pool.id(5))) {
            pool.startEmpty(wiped);
            pool.at(wiped).host().runOn(new SimCore(pool.clock, 5 * MS));
        }
        pool.within(10 * SECOND, () -> pool.census().cellsWith(5) > 500);

        pool.within(5 * SECOND, () -> pool.census().cellsWithAtMost(5) == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void butASlowRackThatWasWipedGivesNoOtherAMajority(int seed) {
        Pool pool = threeRacksAfterAFailover(seed);
        for (int wiped : pool.idsIn(0)) {
            pool.startEmpty(wiped);
            pool.at(wiped).host().runOn(new SimCore(pool.clock, 5 * MS));
        }
        assertMendedWithNoRackMajority(pool);
    }

    @Test
    void norDoesASlowSpare() {
        assertMendedWithNoRackMajority(
                deathBeside(1, (pool, spare) -> pool.storage(spare).disk().setSyncNs(() -> 200 * MS)));
    }

    @Test
    void norOneThatIsTakenForDeadForAWhile() {
        Pool after = deathBesideASlowCore(1);
        after.within(30 * SECOND, () -> !after.whole());
        // While the spare counts as dead, only a majority in the largest rack makes a cell whole.
        after.within(300 * SECOND, () -> after.whole() && cellsWithAMajorityIn(2, after) == 0);
        assertNoRackMajority(after);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void notEvenUntilItIsBack(int seed) {
        assertMendedWithNoRackMajority(deathBesideASlowCore(seed));
    }

    @Test
    void norWithUnluckyTiming() {
        Pool after = deathBesideASlowCore(22);
        after.within(30 * SECOND, () -> !after.whole());
        after.within(300 * SECOND, after::whole);
        assertThat(cellsWithAMajorityIn(0, after) + cellsWithAMajorityIn(1, after))
                .isZero();
        long atFirst = cellsWithAMajorityIn(2, after);
        after.within(300 * SECOND, () -> after.whole() && cellsWithAMajorityIn(2, after) == 0);
        assertThat(atFirst).as("cells with a majority").isZero();
    }

    @Test
    void aMajorityEndsOnceARacksLastNodeIsQuickAgain() {
        Pool pool = afterARacksLastNodeWasSlow(1);
        assertThat(cellsWithAMajorityIn(2, pool)).as("in the rack with no copy").isZero();

        // A majority in the rack of the only copy stays until there is another.
        for (int volume = 0; volume < 3_000; volume += 3) {
            pool.answer(volume, new Action.Attach("s1", 2, "s0"));
        }
        pool.clock.runFor(300 * SECOND);
        assertNoRackMajority(pool);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void alsoInTheRackOfTheOnlyCopy(int seed) {
        Pool pool = afterARacksLastNodeWasSlow(seed);
        assertNoRackMajority(pool);
    }

    private static Pool afterARacksLastNodeWasSlow(int seed) {
        Pool pool = threeRacksAfterAFailover(seed);
        List<Integer> rack = pool.idsIn(0);
        rack.subList(0, 2).forEach(pool::kill);
        pool.clock.runFor(Pool.HOLD_NS + 30 * SECOND);
        pool.kill(rack.get(2));
        int last = rack.get(3);
        pool.at(last).host().runOn(new SimCore(pool.clock, 5 * MS));
        pool.within(300 * SECOND, pool::whole);

        pool.kill(last);
        pool.start(last);
        pool.clock.runFor(300 * SECOND);
        assertThat(pool.whole()).isTrue();
        return pool;
    }

    /** Both copies were in one rack, which has just the four nodes. */
    @Test
    void aMajorityBesideTheOnlyCopyStays() {
        var pool = new Pool(1, 12, 3, 1, 300, 4, volume -> 0);
        pool.change(new RosterChange().stopRepair(true));
        for (int volume = 1; volume < 300; volume += 3) {
            pool.answer(volume, new Action.Promote("s1", 1));
        }
        pool.change(new RosterChange().stopRepair(false));
        pool.addNode();
        pool.clock.runFor(120 * SECOND);
        for (int volume = 1; volume < 300; volume += 3) {
            assertThat(pool.members(volume)).containsAll(pool.idsIn(1));
        }
    }

    /** One rack is held, and only the slow spares of a second would keep the third from a majority. */
    @Test
    void aCellWithNoSlackDoesNotWaitForASlowSpare() {
        var pool = new Pool(1, 12, 3, 1, 1);
        List<Integer> members = pool.members(0);
        List<List<Integer>> racks = IntStream.range(0, 3)
                .mapToObj(pool::idsIn)
                .filter(rack -> rack.stream().filter(members::contains).count() == 2)
                .toList();
        racks.get(0).forEach(pool::kill);
        pool.clock.runFor(20 * SECOND);
        int dead = racks.get(1).stream().filter(members::contains).findFirst().orElseThrow();
        racks.get(1).stream()
                .filter(node -> !members.contains(node))
                .forEach(spare -> pool.storage(spare).disk().setSyncNs(() -> 20 * SECOND));

        isReplacedWithin(pool, dead, 9 * SECOND);
    }

    private static Pool deathBesideASlowCore(int seed) {
        return deathBeside(seed, (pool, spare) -> pool.at(spare).host().runOn(new SimCore(pool.clock, 5 * MS)));
    }

    /** The first deaths leave racks of three, two and four nodes. */
    private static Pool deathBeside(int seed, BiConsumer<Pool, Integer> slowSpare) {
        Pool pool = threeRacksAfterAFailover(seed);
        List<Integer> rack = pool.idsIn(0);
        for (int dead : List.of(rack.get(0), pool.idsIn(1).get(0), pool.idsIn(1).get(1))) {
            pool.kill(dead);
            pool.clock.runFor(Pool.HOLD_NS + 30 * SECOND);
        }
        pool.kill(rack.get(2));
        slowSpare.accept(pool, rack.get(3));
        return pool;
    }

    /** Every third volume awaits an attach. */
    private static Pool threeRacksAfterAFailover(int seed) {
        var pool = new Pool(seed, 12, 3, 1, 3_000);
        for (int volume = 0; volume < 3_000; volume += 3) {
            pool.answer(volume, new Action.Promote("s1", 1));
        }
        pool.clock.runFor(20 * SECOND);
        return pool;
    }

    private static void assertMendedWithNoRackMajority(Pool pool) {
        pool.within(30 * SECOND, () -> !pool.whole());
        pool.within(300 * SECOND, pool::whole);
        assertNoRackMajority(pool);
    }

    private static void assertNoRackMajority(Pool pool) {
        for (int rack = 0; rack < 3; rack++) {
            assertThat(cellsWithAMajorityIn(rack, pool))
                    .as("cells with a majority in rack %d", rack)
                    .isZero();
        }
    }

    private static long cellsWithAMajorityIn(int rack, Pool pool) {
        List<Integer> nodes = pool.idsIn(rack);
        return IntStream.range(0, 1_000)
                .filter(third ->
                        pool.members(3 * third).stream().filter(nodes::contains).count() >= Seat.MAJORITY)
                .count();
    }

    @Test
    void drainedNodesThatAreStoppedStopNoRepair() {
        var pool = new Pool(1, 20, 10, 1, 100);
        List<NodeInfo> drained = pool.infos.subList(10, 20);
        var change = new RosterChange();
        drained.forEach(node -> change.setRole(node.name(), NodeRole.DRAINING));
        pool.change(change);
        pool.within(
                60 * SECOND,
                () -> drained.stream()
                        .allMatch(node ->
                                pool.at(node.id()).node().repair().census().seats() == 0));
        drained.forEach(node -> pool.kill(node.id()));
        pool.clock.runFor(15 * SECOND);
        isReplacedWithin(pool, pool.id(4), 10 * SECOND);
        assertThat(pool.at(pool.id(0)).node().health().state(pool.id(1))).isEqualTo(NodeState.UP);
    }

    @Test
    void seatsMoveToAnAddedNodeWhileAnotherFlaps() {
        var pool = new Pool(1, 24, 12, 3, 3_000);
        flapTogether(pool, zone(pool, "z2").subList(0, 1), 6 * SECOND);
        pool.clock.runFor(15 * SECOND);
        int added = pool.addNode();
        pool.within(
                Pool.SETTINGS.rebalanceNs() + 10 * SECOND,
                () -> pool.at(added).node().repair().census().seats() > 600);
    }

    private static void isReplacedWithin(Pool pool, int node, long limitNs) {
        pool.kill(node);
        pool.within(
                limitNs,
                () -> IntStream.range(0, pool.routes.size())
                        .noneMatch(volume -> pool.members(volume).contains(node)));
    }

    private static List<Integer> zone(Pool pool, String name) {
        return pool.infos.stream()
                .filter(node -> node.site().zone().equals(name))
                .map(NodeInfo::id)
                .toList();
    }

    private static void keepWiping(Pool pool, int node) {
        pool.startEmpty(node);
        pool.clock.after(1_500 * MS, () -> keepWiping(pool, node));
    }

    private static void flap(Pool pool, List<Integer> nodes, long apartNs) {
        for (int i = 0; i < nodes.size(); i++) {
            List<Integer> one = List.of(nodes.get(i));
            pool.clock.after(i * apartNs, () -> flapTogether(pool, one, 3 * SECOND));
        }
    }

    /** Their link to the rest is off for so long, and then on for two fifths of that, from now on. */
    private static void flapTogether(Pool pool, List<Integer> nodes, long offNs) {
        Set<Integer> off = new HashSet<>();
        pool.network.isolate(off::contains);
        toggle(pool, nodes, off, offNs);
    }

    private static void toggle(Pool pool, List<Integer> nodes, Set<Integer> off, long offNs) {
        off.addAll(nodes);
        pool.clock.after(offNs, off::clear);
        pool.clock.after(offNs * 7 / 5, () -> toggle(pool, nodes, off, offNs));
    }
}
