package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.driver.Outcome;
import dev.tidepool.member.Replica;
import dev.tidepool.repair.gc.OrphanSeatGc;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TidyingTest {
    private static final long STRAY = 42;

    private final Pool pool = new Pool(1, 12, 6, 1, 12);
    private final long cell = pool.routes.get(0).cell();

    @Test
    void theScrubLevelsAMemberThatMissedAWrite() {
        int behind = pool.members(0).get(0);
        pool.network.cut(node -> node < 0, node -> node == behind);
        long slot = pool.answer(0, new Action.Promote("s1", 1)).state().slot();
        assertThat(pool.at(behind).node().replicas().state(cell))
                .extracting(CellState::slot)
                .isEqualTo(slot - 1);
        pool.within(
                20 * SECOND,
                () -> pool.newest(cell).equals(pool.at(behind).node().replicas().state(cell)));
    }

    @Test
    void theScrubReseatsAnyMemberThatLostItsRow() {
        for (int member : pool.members(0)) {
            pool.at(member).node().replicas().drop(cell);
            pool.becomesWholeWithin(120 * SECOND);
        }
    }

    @Test
    void theScrubReportsMembersThatDisagree() {
        var alarms = new ArrayList<String>();
        pool.running.values().forEach(each -> each.node().repair().onDivergence(alarms::add));
        Pool.Running damaged = pool.at(pool.members(0).get(0));
        CellState state = pool.newest(cell);
        var wrong = CellState.first(cell, state.membership().seats(), state.name(), new VolumeRecord(1, "s0", "s3"));
        var row = new Replica(
                Objects.requireNonNull(damaged.node().replicas().get(cell)).grants(), wrong);
        damaged.store().put(Table.REPLICAS, cell, row.encode());
        pool.within(20 * SECOND, () -> pool.census().divergent() > 0);
        assertThat(alarms.get(0)).contains("another state for slot 0", "(v0)");
    }

    @Test
    void anAbandonedOfferIsFreedOnlyByDecidingItsGeneration() {
        List<Integer> members = pool.members(0);
        int outsider = offerToAnOutsider();
        pool.within(10 * SECOND, () -> !hasOpenOffer(outsider));
        assertThat(pool.newest(cell).generation()).isEqualTo(1);
        assertThat(pool.members(0)).isEqualTo(members);
        pool.within(90 * SECOND, () -> pool.holders(cell) == 7);
    }

    /** After the heal the cell answers a read while the outsider still takes its members for down. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 7, 8, 10, 12})
    void andAlsoAfterACut(int seconds) {
        int outsider = offerToAnOutsider();
        pool.network.cut(node -> node == outsider, pool.members(0)::contains);
        pool.clock.runFor(seconds * SECOND);
        pool.network.heal();
        pool.within(60 * SECOND, () -> !hasOpenOffer(outsider));
    }

    private int offerToAnOutsider() {
        int outsider = pool.running.keySet().stream()
                .filter(node -> !pool.members(0).contains(node))
                .findFirst()
                .orElseThrow();
        pool.offer(outsider, new Offer(List.of(), List.of(pool.newest(cell))));
        return outsider;
    }

    private boolean hasOpenOffer(int node) {
        return Objects.requireNonNull(pool.at(node).node().replicas().get(cell)).hasOpenOffer();
    }

    @Test
    void seatsOfACreationThatNeverCameAreFreedButNotWhileFourNodesAreSilent() {
        pool.offer(pool.id(0), new Offer(List.of(STRAY), List.of()));
        pool.network.cut(
                node -> node == pool.id(0),
                node -> pool.idsIn(4).contains(node) || pool.idsIn(5).contains(node));
        pool.clock.runFor(3 * Pool.SETTINGS.retentionNs());
        assertThat(pool.holders(STRAY)).isEqualTo(1);
        pool.network.heal();
        pool.within(3 * Pool.SETTINGS.retentionNs(), () -> pool.holders(STRAY) == 0);
    }

    /** A creator of 0.4.0 named a cell once four members had its state. */
    @Test
    void inheritedSeatsWithNoStateOutlastOneEmptyDiskAndThreeSilentNodes() {
        List<Integer> members = pool.members(0);
        List<Integer> unaware = members.subList(0, 3);
        List<Integer> silent = members.subList(3, 6);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(SECOND);
        silent.forEach(pool::kill);
        pool.kill(members.get(6));
        for (int node : unaware) {
            Replica whole =
                    Objects.requireNonNull(pool.at(node).node().replicas().get(cell));
            pool.at(node).store().put(Table.REPLICAS, cell, new Replica(whole.grants(), null).encode());
            restartAsUpgraded(node);
        }
        pool.startEmpty(members.get(6));
        pool.change(new RosterChange().stopRepair(false));
        pool.clock.runFor(3 * Pool.SETTINGS.retentionNs());

        silent.forEach(pool::start);
        pool.within(3 * Pool.SETTINGS.retentionNs(), () -> pool.run(0, Transaction.READ) instanceof Outcome.Answered);
    }

    @Test
    void aDeadNodeHoldsUpOnlyTheFreeingOfInheritedSeats() {
        pool.offer(pool.id(0), new Offer(List.of(STRAY), List.of()));
        restartAsUpgraded(pool.id(0));
        pool.clock.runFor(SECOND);
        pool.offer(pool.id(0), new Offer(List.of(STRAY + 1), List.of()));
        pool.kill(pool.id(0));
        pool.start(pool.id(0));
        pool.kill(pool.id(1));
        pool.clock.runFor(3 * Pool.SETTINGS.retentionNs());
        assertThat(List.of(pool.holders(STRAY), pool.holders(STRAY + 1))).containsExactly(1L, 0L);

        pool.start(pool.id(1));
        pool.within(3 * Pool.SETTINGS.retentionNs(), () -> pool.holders(STRAY) == 0);
    }

    private void restartAsUpgraded(int node) {
        Store store = pool.at(node).store();
        store.remove(Table.NODE, OrphanSeatGc.INHERITED_ROW);
        pool.<Boolean>await(done -> store.whenDurable(() -> done.accept(true)));
        pool.kill(node);
        pool.start(node);
    }

    @Test
    void aCellThatTheCatalogDoesNotNameIsRemovedAndTheNamedOneStays() {
        List<Integer> nodes = pool.members(0);
        List<Seat> seats = nodes.stream()
                .map(node -> pool.offer(node, new Offer(List.of(STRAY), List.of())))
                .toList();
        var orphan = CellState.first(STRAY, seats, "v0", new VolumeRecord(1, "s0", "s1"));
        nodes.forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(orphan))));
        pool.clock.runFor(Pool.SETTINGS.retentionNs() - SECOND);
        assertThat(pool.holders(STRAY)).isEqualTo(7);
        pool.within(600 * SECOND, () -> pool.holders(STRAY) == 0);
        pool.becomesWholeWithin(0);
    }

    @Test
    void aDrainThatCannotSucceedDoesNotKeepAnUnnamedCellAlive() {
        List<Integer> nodes = pool.members(0);
        List<Seat> seats = nodes.stream()
                .map(node -> pool.offer(node, new Offer(List.of(STRAY), List.of())))
                .toList();
        var orphan = CellState.first(STRAY, seats, "v0", new VolumeRecord(1, "s0", "s1"));
        pool.ask(nodes.get(0), Consensus.INSTALL, new Install(List.of(orphan)));
        nodes.subList(1, nodes.size())
                .forEach(node -> pool.at(node).node().replicas().drop(STRAY));

        pool.change(new RosterChange()
                .setRole(pool.at(nodes.get(1)).node().roster().self().name(), NodeRole.DRAINING));
        pool.within(1_200 * SECOND, () -> pool.holders(STRAY) == 0);
    }

    @Test
    void aDeletedCellIsRemovedOnlyOnceTheCatalogHasBuriedIt() {
        pool.answer(0, new Action.Delete());
        pool.clock.runFor(Pool.SETTINGS.retentionNs() - SECOND);
        assertThat(pool.holders(cell)).isEqualTo(7);
        pool.within(10 * SECOND, () -> pool.holders(cell) == 0);
        assertThat(pool.census().cellsWith(7)).isEqualTo(pool.cells() - 1);
    }
}
