package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.cell.CellState;
import dev.tidepool.inspect.Impact;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.Seeds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair when faults overlap, come one after another, or come with a storm. */
@Medium
class RaceTest {
    private static final long PROMISED_NS = 10 * SECOND;

    @Test
    void aMemberThatCannotBeReachedDoesNotStopTheOthersFromBeingRenewed() {
        var pool = new Pool(1, 7, 7, 1, 50);
        stopRepair(pool, true);
        reboot(pool, List.of(pool.id(1), pool.id(2), pool.id(3)));
        pool.clock.runFor(3 * SECOND);
        // The other two rebooted nodes still reach it, so it is not found silent.
        List<Integer> drivers = List.of(pool.id(0), pool.id(4), pool.id(5), pool.id(6));
        pool.network.cut(drivers::contains, node -> node == pool.id(3));
        stopRepair(pool, false);
        pool.within(3 * SECOND, () -> pool.census().cellsWithAtMost(5) == 0);
    }

    @Test
    void cellsThatWaitForAMissingNodeDoNotHoldUpTheRenewalOfOthers() {
        var pool = new Pool(2, 12, 6, 1, 12_000);
        int missing = pool.id(5);
        long without = pool.cells() - pool.at(missing).node().repair().census().seats();
        reboot(pool, List.copyOf(pool.running.keySet()));
        pool.clock.runFor(45 * MS);
        pool.kill(missing);
        pool.within(5 * SECOND, () -> pool.wholeCells() >= without);
    }

    @Test
    void aNodeThatDiesInAStormIsReplacedAsSoonAsEver() {
        var pool = new Pool(3, 12, 6, 1, 8_600);
        storm(pool);
        pool.kill(pool.id(5));
        pool.becomesWholeWithin(5 * SECOND);
    }

    @Test
    void aNodeThatDiesInAStormJustAfterItsRebootIsReplacedInTime() {
        var pool = new Pool(3, 12, 6, 1, 8_600);
        storm(pool);
        reboot(pool, List.of(pool.id(5)));
        pool.within(5 * SECOND, pool::whole);
        pool.kill(pool.id(5));
        pool.becomesWholeWithin(PROMISED_NS);
    }

    @Test
    void seatsAreRenewedDuringAStorm() {
        var pool = new Pool(4, 12, 6, 1, 8_000);
        storm(pool);
        reboot(pool, List.copyOf(pool.running.keySet()));
        pool.within(3 * SECOND, pool::whole);
        pool.within(PROMISED_NS, () -> !pool.census().counting()); // Catching up waits for its turn.
        pool.becomesWholeWithin(0);
    }

    /** A cell without n6 has no other node to take, and up to five members in line that cannot reach it. */
    @Test
    void aStormThatGoesOnLetsTheLastInLineStepIn() {
        var pool = new Pool(8, 8, 8, 1, 400);
        storm(pool);
        List<Integer> stalled = List.of(pool.id(0), pool.id(1), pool.id(2), pool.id(3), pool.id(4));
        pool.network.cut(stalled::contains, node -> node == pool.id(6));
        pool.kill(pool.id(7));
        pool.within(PROMISED_NS + stalled.size() * 3L * SECOND, pool::whole);
        pool.network.heal(); // Until then n6 cannot hear of some swaps, and counts their cells as short.
        pool.becomesWholeWithin(0);
    }

    @Test
    void theCensusSoonShowsARenewalInAStorm() {
        var pool = new Pool(4, 12, 6, 1, 8_000);
        storm(pool);
        reboot(pool, List.copyOf(pool.running.keySet()));
        Census soonAfter = censusSoonAfterRepair(pool, 11 * SECOND);
        assertThat(pool.allWholeIn(soonAfter)).isTrue();
        assertThat(soonAfter.counting()).as("still counting").isFalse();
    }

    @Test
    void theMetricsSoonCountACellThatLosesAllItsSeats() {
        assertThat(lostCells(soonAfterAWipe(false))).isPositive();
    }

    @Test
    void alsoInAStorm() {
        Pool pool = soonAfterAWipe(true);
        long lost = lostCells(pool);
        pool.within(60 * SECOND, () -> lostCells(pool) > 0);
        KnownBug.expect(
                "cell-counts-lag",
                "lost cells in the metrics",
                () -> assertThat(lost).as("lost cells in the metrics").isPositive());
    }

    private static Pool soonAfterAWipe(boolean inAStorm) {
        var pool = new Pool(1, 42, 6, 1, 60);
        List<Integer> members = pool.members(0);
        if (inAStorm) {
            storm(pool);
        }
        pool.clock.runFor(SECOND);
        members.forEach(pool::kill);
        members.forEach(pool::startEmpty);
        pool.clock.runFor(25 * SECOND);
        return pool;
    }

    private static long lostCells(Pool pool) {
        return pool.running.values().stream()
                .mapToLong(each -> each.node().inspection().unseatedCells().get(Impact.Count.NEEDS_RECOVERY))
                .sum();
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theCensusSoonShowsARepairInAStormThoughACutLasts(int seed) {
        var pool = new Pool(seed, 8, 8, 1, 400);
        storm(pool);
        List<Integer> stalled = List.of(pool.id(0), pool.id(1), pool.id(2), pool.id(3), pool.id(4));
        pool.network.cut(stalled::contains, node -> node == pool.id(6));
        pool.kill(pool.id(7));
        Census soonAfter = censusSoonAfterRepair(pool, 83 * SECOND);
        assertThat(soonAfter.counting()).isFalse();
        assertThat(pool.allWholeIn(soonAfter))
                .as("whole cells count as whole in %s", soonAfter)
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aNodeThatReachesFewOthersHearsOfTheSwapsThatItMissed(long seed) {
        var pool = new Pool(seed, 16, 4, 1, 1_500);
        int cut = pool.id(8);
        List<Integer> near = List.of(cut, pool.id(1), pool.id(6), pool.id(7));
        IntPredicate far = node -> node != -1 && !near.contains(node);
        pool.network.cut(node -> node == cut, far);
        pool.network.cut(far, node -> node == cut);
        pool.clock.runFor(8 * SECOND);
        pool.kill(pool.id(0));
        pool.within(30 * SECOND, pool::whole);
        pool.within(
                30 * SECOND, () -> pool.routes.stream().noneMatch(route -> hasOutdatedSeat(pool, cut, route.cell())));
    }

    /** Two seeds in five show the bug, so after three it seeks one of each kind, whatever the random draws are. */
    @Test
    void amidManyCutsTheCensusHasEachCellOnce() {
        var exact = new HashSet<Boolean>();
        for (long seed = 1; seed <= 3 || (exact.size() < 2 && seed <= 15); seed++) {
            exact.add(isCensusExactAmidManyCuts(seed));
        }
        assertThat(exact).contains(true);
        KnownBug.expect(
                "cut-node-keeps-mended-cells-short",
                "an exact census",
                () -> assertThat(exact).as("an exact census").containsOnly(true));
    }

    private static boolean isCensusExactAmidManyCuts(long seed) {
        var pool = new Pool(seed, 16, 4, 1, 1_500);
        var random = new SplittableRandom(Seeds.shifted(seed));
        for (int i = 2; i < 16; i++) {
            for (int j = 2; j < i; j++) {
                List<Integer> pair = List.of(pool.id(i), pool.id(j));
                if (random.nextDouble() < 0.4) {
                    pool.network.cut(from -> from == pair.get(0), to -> to == pair.get(1));
                    pool.network.cut(from -> from == pair.get(1), to -> to == pair.get(0));
                }
            }
        }
        pool.clock.runFor(8 * SECOND);
        pool.kill(pool.id(2));
        pool.clock.runFor(20 * SECOND);
        var counted = new ArrayList<Long>();
        for (int second = 0; second < 100; second++) {
            pool.clock.runFor(SECOND);
            counted.add(pool.census().cellsWithAtMost(7));
        }
        assertThat(counted).allSatisfy(count -> assertThat(count).isBetween(1_200L, 1_800L));
        return counted.stream().allMatch(count -> count == pool.cells());
    }

    @Test
    void deathsOneAfterAnotherInASmallZoneAreNoOutage() {
        var pool = new Pool(5, 18, 9, 3, 200);
        for (int inZone = 0; inZone < 5; inZone++) {
            pool.kill(pool.id(3 * inZone));
            pool.clock.runFor(3 * SECOND);
        }
        pool.becomesWholeWithin(7 * SECOND);
    }

    /** Nearly half of the peers that an observer could ask are dead by the end. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void deathsOneAfterAnotherInASmallClusterAreNoCut(long seed) {
        var pool = new Pool(seed, 16, 4, 1, 200);
        for (int dead = 0; dead < 7; dead++) {
            pool.kill(pool.id(dead));
            pool.clock.runFor(4 * SECOND);
            assertThat(pool.running.values())
                    .noneMatch(each -> each.node().health().cutOff());
        }
        pool.becomesWholeWithin(SECOND);
    }

    @Test
    void aCellIsNoLargerAfterManyRepairs() {
        var pool = new Pool(6, 7, 7, 1, 1);
        long cell = pool.routes.get(0).cell();
        int bytes = pool.newest(cell).encode().length;
        for (int repair = 0; repair < 20; repair++) {
            reboot(pool, List.of(pool.id(repair % 7)));
            pool.clock.runFor(130 * SECOND);
            pool.becomesWholeWithin(5 * SECOND);
        }
        assertThat(pool.newest(cell).generation()).isGreaterThanOrEqualTo(20);
        assertThat(pool.newest(cell).encode()).hasSize(bytes);
    }

    @Test
    void aNodeThatMissedTheSwapsThatItLeftInIsTold() {
        var pool = new Pool(7, 12, 6, 1, 600);
        int leaving = pool.id(5);
        pool.network.cut(node -> pool.idsIn(0).contains(node), node -> node == leaving);
        pool.change(new RosterChange().setRole("n5", NodeRole.DRAINING));
        pool.clock.runFor(5 * SECOND);
        assertThat(pool.at(leaving).node().repair().census().seats()).isPositive();

        pool.network.heal();
        pool.within(4 * SECOND, () -> pool.at(leaving).node().repair().census().seats() == 0);
        pool.becomesWholeWithin(0);
    }

    /** Fails unless the cells are whole by the limit, and the census says so soon after the limit. */
    private static Census censusSoonAfterRepair(Pool pool, long limitNs) {
        long endNs = pool.clock.nowNs() + limitNs + Pool.CENSUS_LAG_NS;
        pool.within(limitNs, pool::whole);
        pool.clock.runFor(Pool.CENSUS_LAG_NS);
        Census soonAfter = pool.census();
        pool.within(endNs - pool.clock.nowNs(), pool::censusIsSettled);
        return soonAfter;
    }

    /** A node counts such a cell by its former members. */
    private static boolean hasOutdatedSeat(Pool pool, int node, long cell) {
        CellState held = pool.at(node).node().replicas().state(cell);
        return held != null
                && held.membership().seatOf(node) != null
                && held.generation() < pool.newest(cell).generation();
    }

    /** In such a way that their seats must be renewed. */
    private static void reboot(Pool pool, List<Integer> nodes) {
        pool.losePowerOutOfTouch(nodes);
        nodes.forEach(pool::start);
    }

    private static void stopRepair(Pool pool, boolean stop) {
        pool.change(new RosterChange().stopRepair(stop));
        pool.clock.runFor(SECOND / 2);
    }

    /** Every node gets 1,000 failover requests a second from now on. */
    static void storm(Pool pool) {
        pool.client.tell(
                List.copyOf(pool.running.keySet()),
                SyncRequest.METHOD,
                Priority.FAILOVER,
                SyncRequest.ofFirst(List.of()));
        pool.clock.after(MS, () -> storm(pool));
    }
}
