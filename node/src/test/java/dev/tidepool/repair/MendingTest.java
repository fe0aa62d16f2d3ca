package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Medium;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Medium
class MendingTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Bytes VALUE = Bytes.utf8("written before the fault");

    @Test
    void aNodeWithFiveThousandSeatsIsReplacedWithinFourSecondsByEvenlySharedSwaps() {
        var pool = new Pool(1, 12, 6, 1, 8_600);
        long seats = pool.at(pool.id(5)).node().repair().census().seats();
        assertThat(seats).isGreaterThan(4_900);
        assertThat(pool.census().swapped()).isZero();
        pool.kill(pool.id(5));
        pool.becomesWholeWithin(4 * SECOND);
        assertThat(pool.census().swapped()).isEqualTo(seats);
        pool.running
                .values()
                .forEach(each ->
                        assertThat(each.node().repair().census().swapped()).isLessThan(seats / 5));

        pool.clock.runFor(Pool.SETTINGS.rebalanceNs() + 5 * SECOND);
        assertThat(pool.census().swapped()).as("no seat moves twice").isEqualTo(seats);
        for (int volume = 0; volume < 100; volume++) {
            assertThat(pool.listed(volume).nodes()).isEqualTo(pool.members(volume));
        }
    }

    /** With 100 cells under way, each kill meets swaps at every step, and its victim in every role. */
    @Test
    void aSecondDeathDuringTheSwapsLosesNothing() {
        for (int afterMs = 0; afterMs < 40; afterMs += 3) {
            var pool = new Pool(afterMs, 12, 6, 1, 150);
            write(pool);
            pool.kill(pool.id(4));
            pool.clock.runUntil(() -> pool.census().waiting() > 0, 10 * SECOND);
            pool.clock.runFor(afterMs * MS);
            pool.kill(pool.id(5 + afterMs % 7));
            pool.becomesWholeWithin(15 * SECOND);
            assertWritten(pool);
        }
    }

    @Test
    void othersStepInForADriverThatCannotReachTheNewcomers() {
        var pool = new Pool(2, 12, 6, 1, 300);
        pool.network.cut(node -> node == pool.id(0), node -> node == pool.id(2) || node == pool.id(3));
        pool.kill(pool.id(5));
        pool.becomesWholeWithin(15 * SECOND);
    }

    @Test
    void allWhoAreNextInLineStepInTogether() {
        var pool = new Pool(1, 12, 6, 1, 3_000);
        pool.network.cut(node -> node == pool.id(0), node -> node == pool.id(2) || node == pool.id(3));
        pool.startEmpty(pool.id(2));
        pool.startEmpty(pool.id(8));
        pool.within(10 * SECOND, pool::whole);
    }

    /** Others step in only once their own work is done, and every change among the nodes makes them wait again. */
    @Test
    void aDriverThatCannotReachANewcomerTakesAnotherWhichLaterMovesOn() {
        var pool = new Pool(2, 12, 6, 1, 3_000);
        pool.network.cut(node -> node == pool.id(0), node -> node == pool.id(2) || node == pool.id(3));
        pool.kill(pool.id(5));
        pool.within(5 * SECOND, pool::whole);

        pool.network.heal();
        pool.clock.runFor(2 * Pool.SETTINGS.rebalanceNs());
        var uncut = new Pool(2, 12, 6, 1, 3_000);
        uncut.kill(uncut.id(5));
        uncut.becomesWholeWithin(5 * SECOND);
        for (int volume = 0; volume < 3_000; volume++) {
            assertThat(pool.members(volume)).hasSameElementsAs(uncut.members(volume));
        }
    }

    @Test
    void repairGetsThroughALossyNetwork() {
        var pool = new Pool(3, 12, 6, 1, 300);
        pool.network.loss(0.1).duplication(0.1);
        pool.kill(pool.id(5));
        pool.becomesWholeWithin(15 * SECOND);
    }

    @Test
    void aWipedNodeGetsItsSeatsBack() {
        var pool = new Pool(4, 7, 7, 1, 100);
        write(pool);
        pool.startEmpty(pool.id(4));
        pool.becomesWholeWithin(10 * SECOND);
        assertWritten(pool);
    }

    @Test
    void theClusterReturnsUnaidedFromAPowerCut() {
        var pool = new Pool(5, 12, 6, 1, 300);
        write(pool);
        pool.infos.forEach(info -> pool.losePower(info.id()));
        pool.infos.forEach(info -> pool.start(info.id()));
        pool.becomesWholeWithin(10 * SECOND);
        assertWritten(pool);
    }

    @Test
    void aRenewalCostsTheCatalogNoWrite() {
        var pool = new Pool(5, 7, 7, 1, 500);
        pool.losePowerOutOfTouch(List.of(pool.id(4)));
        pool.start(pool.id(4));
        pool.becomesWholeWithin(5 * SECOND);
        pool.clock.runFor(2 * SECOND);
        long toldByTheScrub = IntStream.range(0, 500)
                .filter(volume -> pool.listed(volume).generation() > 0)
                .count();
        assertThat(toldByTheScrub).isLessThan(100);
    }

    /** Until its peers hear of it, they renew the node's seats again and again, which itself keeps the roster busy. */
    @ParameterizedTest
    @CsvSource({"false, 200", "true, 3000"})
    void aNewIncarnationIsHeardOfWhileTheRosterKeepsChanging(boolean firstWordIsLost, long withinMs) {
        for (long seed = 0; seed < 5; seed++) {
            var pool = new Pool(seed, 12, 6, 1, 0);
            int rebooted = pool.id(7);
            int before = pool.at(rebooted).store().incarnation();
            var image = pool.storage(rebooted).disk().snapshot();
            pool.kill(pool.id(0));
            pool.kill(pool.id(1));
            keepMovingAShard(pool, pool.at(pool.id(3)).node().roster());
            pool.clock.runFor(2 * SECOND);
            pool.network.isolate(node -> firstWordIsLost && node == rebooted);
            pool.rebootOnto(rebooted, image);
            pool.clock.runFor(100 * MS);
            pool.network.heal();
            pool.clock.runFor(withinMs * MS);
            assertThat(pool.running.values())
                    .extracting(each -> each.node().health().incarnation(rebooted))
                    .containsOnly(pool.at(rebooted).node().replicas().trust().incarnation())
                    .doesNotContain(before);
        }
    }

    private static void keepMovingAShard(Pool pool, Roster roster) {
        Location now = Objects.requireNonNull(roster.view().shard(0));
        roster.publishShard(0, new Location(now.cell(), now.generation() + 1, now.nodes()));
        pool.clock.after(100 * MS, () -> keepMovingAShard(pool, roster));
    }

    @Test
    void aSilentRackIsCountedButNotRepairedUnlessItStaysDead() {
        var pool = new Pool(7, 24, 6, 1, 120);
        List<Integer> rack = pool.idsIn(3);
        pool.network.isolate(rack::contains);
        pool.clock.runFor(30 * SECOND);
        assertThat(pool.census().cellsWithAtMost(7)).isEqualTo(pool.cells());
        assertThat(pool.census().cellsWith(5)).isGreaterThanOrEqualTo(40);
        pool.network.heal();
        pool.clock.runFor(60 * SECOND);
        assertThat(pool.census().swapped()).isZero();
        rack.forEach(pool::kill);
        pool.becomesWholeWithin(Pool.HOLD_NS + 15 * SECOND);
    }

    @Test
    void theStopButtonStopsAndResumesRepair() {
        var pool = new Pool(8, 12, 6, 1, 100);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(3 * SECOND);
        long seats = pool.at(pool.id(5)).node().repair().census().seats();
        pool.kill(pool.id(5));
        pool.clock.runFor(20 * SECOND);
        assertThat(pool.census().swapped()).isZero();
        assertThat(pool.census().cellsWith(6)).isEqualTo(seats);
        pool.change(new RosterChange().stopRepair(false));
        pool.becomesWholeWithin(5 * SECOND);
    }

    @Test
    void cellsWithTheLeastSlackGoFirst() {
        var pool = new Pool(9, 18, 6, 1, 3_000);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(3 * SECOND);
        pool.kill(pool.id(4));
        pool.kill(pool.id(5));
        pool.clock.runFor(15 * SECOND);
        assertThat(pool.census().cellsWith(5)).isGreaterThan(300);
        pool.change(new RosterChange().stopRepair(false));
        pool.clock.runUntil(() -> pool.at(pool.id(0)).node().repair().census().cellsWith(5) == 0, 10 * SECOND);
        assertThat(pool.at(pool.id(0)).node().repair().census().cellsWith(6)).isPositive();
    }

    @Test
    void aPausedNodeLearnsWhichSeatsItLostAndGetsThemBackLater() {
        var pool = new Pool(10, 12, 6, 1, 200);
        Pool.Running paused = pool.at(pool.id(5));
        long seats = paused.node().repair().census().seats();
        paused.host().pause();
        pool.clock.runFor(15 * SECOND);
        paused.host().resume();
        pool.within(5 * SECOND, () -> paused.node().repair().census().seats() == 0);
        pool.within(40 * SECOND, () -> paused.node().repair().census().seats() == seats);
        pool.becomesWholeWithin(SECOND);
    }

    private static void write(Pool pool) {
        for (int volume = 0; volume < pool.routes.size(); volume++) {
            pool.answer(volume, Transaction.cas(KEY, Bytes.EMPTY, VALUE));
        }
    }

    private static void assertWritten(Pool pool) {
        for (int volume = 0; volume < pool.routes.size(); volume++) {
            assertThat(pool.answer(volume, Transaction.get(KEY)).result().values())
                    .containsExactly(VALUE);
        }
    }

    /** What two founders can leave, if a node is wiped after the one has its seats and before the other has. */
    @Test
    void firstStatesThatDifferInAWipedSeatBecomeOne() {
        var pool = new Pool(21, 7, 7, 1, 0);
        var offer = new Offer(List.of(99L), List.of());
        var rivals = new ArrayList<CellState>();
        for (int founder = 0; founder < 2; founder++) {
            pool.kill(pool.id(6));
            pool.startEmpty(pool.id(6));
            pool.clock.runFor(5 * SECOND);
            List<Seat> seats = pool.infos.stream()
                    .map(node -> pool.offer(node.id(), offer))
                    .toList();
            rivals.add(CellState.first(99, seats, CellState.SYSTEM_PREFIX + "shard", new VolumeRecord(1, "", null)));
        }
        for (int node = 0; node < Seat.PER_CELL; node++) {
            pool.ask(pool.id(node), Consensus.INSTALL, new Install(List.of(rivals.get(node < 3 ? 0 : 1))));
        }
        pool.within(
                60 * SECOND,
                () -> pool.running.values().stream()
                        .allMatch(each ->
                                pool.newest(99).equals(each.node().replicas().state(99))));
        assertThat(pool.newest(99).generation()).isPositive();
    }
}
