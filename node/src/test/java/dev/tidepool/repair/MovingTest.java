package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Seat;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.Slow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Medium
class MovingTest {
    /** Its old seats look healthy to that member, so it has no reason to ask, and the census would stay wrong. */
    @Test
    void aMemberThatMissedAMoveIsToldOnceItCanBeReached() {
        var pool = new Pool(9, 12, 6, 1, 600);
        pool.network.cut(
                node -> pool.idsIn(0).contains(node), node -> pool.idsIn(1).contains(node));
        pool.addNode();
        pool.clock.runFor(Pool.SETTINGS.rebalanceNs() + 20 * SECOND);
        assertThat(membersBehind(pool)).isPositive();

        pool.network.heal();
        pool.within(15 * SECOND, () -> membersBehind(pool) == 0);
        pool.becomesWholeWithin(SECOND);
    }

    @Test
    void aDrainEmptiesANodeAndUndoingItFillsItAgain() {
        var pool = new Pool(1, 12, 6, 1, 200);
        Repair drained = pool.at(pool.id(5)).node().repair();
        long seats = drained.census().seats();
        pool.change(new RosterChange().setRole("n5", NodeRole.DRAINING));
        pool.within(10 * SECOND, () -> drained.census().seats() == 0);
        pool.becomesWholeWithin(SECOND);

        Store store = pool.at(pool.id(5)).store();
        pool.clock.runFor(Pool.SETTINGS.retentionNs() - 10 * SECOND);
        assertThat(store.size(Table.REPLICAS)).as("forwarding pointers").isEqualTo(seats);
        pool.within(30 * SECOND, () -> store.size(Table.REPLICAS) == 0);

        pool.change(new RosterChange().setRole("n5", NodeRole.ACTIVE));
        pool.within(40 * SECOND, () -> drained.census().seats() == seats);
    }

    @Test
    void anAddedNodeAttractsItsShareAndNothingElseMoves() {
        var pool = new Pool(2, 18, 6, 1, 600);
        Repair added = pool.at(pool.addNode()).node().repair();
        pool.clock.runFor(40 * SECOND);
        long neighbour = pool.at(pool.id(0)).node().repair().census().seats();
        assertThat(added.census().seats())
                .isBetween(neighbour * 3 / 4, neighbour * 5 / 4)
                .isEqualTo(pool.census().swapped());
        pool.becomesWholeWithin(SECOND);
    }

    /** With few cells, the scrub alone would find them all in time. */
    @Test
    void cellsFollowServersWhoseSiteWasCorrected() {
        var pool = new Pool(3, 24, 8, 2, 1_600);
        pool.clock.runFor(60 * SECOND);
        pool.change(new RosterChange().addServer("s0", pool.site(1)).addServer("s2", pool.site(3)));
        pool.clock.runFor(Pool.SETTINGS.rebalanceNs() + 10 * SECOND);
        for (int volume = 0; volume < 1_600; volume += 8) {
            assertThat(pool.members(volume)).filteredOn(pool.idsIn(1)::contains).hasSize(2);
            assertThat(pool.members(volume)).filteredOn(pool.idsIn(3)::contains).hasSize(2);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void aPromoteMovesNothingAndTheCellFollowsAnAttachWhileTheDeadRackIsHeld(int seed) {
        var pool = new Pool(seed, 32, 8, 1, 16);
        List<Integer> dead = pool.idsIn(4);
        dead.forEach(pool::kill);
        pool.answer(4, new Action.Promote("s5", 1));
        pool.clock.runFor(30 * SECOND);
        assertThat(pool.census().swapped()).isZero();

        pool.answer(4, new Action.Attach("s5", 2, "s7"));
        pool.clock.runFor(Pool.SETTINGS.followNs() + 2 * SECOND);
        assertThat(pool.census().swapped()).isEqualTo(1);
        assertThat(pool.members(4)).doesNotContainAnyElementsOf(dead);
        assertThat(pool.members(4)).filteredOn(pool.idsIn(5)::contains).hasSize(2);
        assertThat(pool.members(4)).filteredOn(pool.idsIn(7)::contains).hasSize(2);
        assertThat(pool.listed(4).nodes()).isEqualTo(pool.members(4));
    }

    @Test
    void anAnchorLeavesItsPlaceWhenACopyComesToItsRack() {
        var pool = new Pool(1, 16, 8, 1, 8);
        pool.answer(4, new Action.Anchor());
        int anchor = pool.members(4).get(Seat.PER_CELL - 1);
        int rack = IntStream.range(0, 8)
                .filter(each -> pool.idsIn(each).contains(anchor))
                .findAny()
                .orElseThrow();

        pool.answer(4, new Action.Attach("s4", 1, "s" + rack));
        pool.clock.runFor(Pool.SETTINGS.followNs() + 2 * SECOND);

        assertThat(pool.members(4))
                .contains(anchor)
                .last()
                .isNotIn(pool.idsIn(4))
                .isNotIn(pool.idsIn(rack));
    }

    @Test
    void aDrainWaitsInCellsThatHaveASilentMember() {
        var pool = new Pool(4, 24, 6, 1, 60);
        pool.idsIn(4).forEach(pool::kill);
        pool.clock.runFor(15 * SECOND);
        pool.change(new RosterChange().setRole("n5", NodeRole.DRAINING));
        List<Integer> before = pool.members(4);
        pool.clock.runFor(15 * SECOND);
        assertThat(pool.members(4)).isEqualTo(before);
        assertThat(pool.at(pool.id(5)).node().repair().census().seats()).isPositive();
        pool.within(
                Pool.HOLD_NS, () -> pool.at(pool.id(5)).node().repair().census().seats() == 0);
    }

    /** In about one of eight, the move comes due while the cell is being scrubbed. */
    static IntStream seeds() {
        return IntStream.rangeClosed(1, 24);
    }

    private static long membersBehind(Pool pool) {
        return pool.routes.stream()
                .map(route -> pool.newest(route.cell()))
                .flatMap(newest -> newest.membership().nodes().stream()
                        .filter(node ->
                                !newest.equals(pool.at(node).node().replicas().state(newest.cell()))))
                .count();
    }
}
