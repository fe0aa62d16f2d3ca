package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.inspect.InspectTest.explain;
import static dev.tidepool.inspect.InspectTest.status;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.creation.Abandonment;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.node.Node;
import dev.tidepool.recovery.CopiedSeats;
import dev.tidepool.recovery.Erasure;
import dev.tidepool.recovery.RollCall;
import dev.tidepool.recovery.Salvage;
import dev.tidepool.recovery.Turn;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cells of which no seat is left stay in the counts, and nothing else is added to them. */
@Medium
class CatalogWatchTest {
    private static final int NODES = 42;
    private static final int VOLUMES = 60;

    @Test
    void aVolumeIsCountedAsLostAfterItsLastSeatIsWiped() {
        var pool = new Pool(1, NODES, 6, 1, VOLUMES);
        List<Integer> members = pool.members(0);
        long doomed = volumesWithAtLeast(4, pool, members);
        wipe(pool, members);
        pool.clock.runFor(120 * SECOND);
        assertThat(watched(pool, all(pool), Count.NEEDS_RECOVERY))
                .as("before anybody looks")
                .isPositive();

        StatusReport status = status(pool, members.get(0));
        assertThat(status.healthy()).isFalse();
        assertThat(status.cells().volumes()).isEqualTo(VOLUMES);
        assertThat(status.cells().total()).isEqualTo(pool.cells());
        assertThat(status.stuck().needRecovery())
                .isGreaterThanOrEqualTo(doomed)
                .isEqualTo(status.cells().withoutQuorum());
        assertThat(status.stuck().examples()).contains("v0");
        assertThat(status.stuck().recoverCommand()).isEqualTo(Words.RECOVER_COMMAND);
        assertThat(explain(pool, pool.id(0), "v0").command()).isEqualTo(Words.RECOVER_COMMAND);
    }

    @Test
    void andAfterARecoveryThatSealedItWasKilled() {
        var pool = new Pool(1, NODES, 6, 1, 1);
        wipe(pool, pool.members(0).subList(0, 4));
        pool.clock.runFor(120 * SECOND);
        var nodes = new RollCall(pool.client, node(pool, pool.id(0)).roster().view());
        var turn = new Turn(nodes, "killed");
        pool.<Optional<String>>await(done -> turn.take(false, done));
        pool.clock.runFor(30 * SECOND);
        var salvage = new Salvage(nodes, new CopiedSeats());
        var volume = new Page.Volume("v0", pool.routes.get(0).location());
        List<Wreck> wrecks = pool.await(done -> salvage.examine(List.of(volume), done));
        assertThat(pool.<Boolean>await(done -> salvage.seal(wrecks, turn.installer(), done)))
                .isTrue();

        assertThat(status(pool, pool.id(0)).stuck().examples()).contains("v0");
    }

    @Test
    void andAfterAForcedDeletionThatErasedItWasKilled() {
        var pool = new Pool(1, 7, 7, 1, 1);
        pool.clock.runFor(120 * SECOND);
        var nodes = new RollCall(pool.client, node(pool, pool.id(0)).roster().view());
        assertThat(pool.<Boolean>await(new Erasure(nodes, pool.routes.get(0).cell())::erase))
                .isTrue();

        pool.clock.runFor(45 * SECOND);

        assertThat(watched(pool, all(pool), Count.NEEDS_RECOVERY)).isEqualTo(1);
        assertThat(status(pool, pool.id(0)).healthy()).isFalse();
    }

    @Test
    void soonAfterTheWipeAlsoWhileOtherCellsWaitForRepair() {
        var pool = new Pool(1, NODES, 6, 1, VOLUMES);
        pool.change(new RosterChange().stopRepair(true));
        wipe(pool, pool.members(0));
        pool.clock.runFor(45 * SECOND);
        assertThat(watched(pool, all(pool), Count.NEEDS_RECOVERY))
                .as("lost cells in the metrics")
                .isPositive();
    }

    @Test
    void aSurveyDoesNotWaitForTheNextRoutineAudit() {
        var pool = new Pool(1, NODES, 6, 1, VOLUMES);
        pool.clock.runFor(60 * SECOND);
        List<Integer> members = pool.members(0);
        wipe(pool, members);
        pool.clock.runFor(3 * SECOND);
        assertThat(watched(pool, all(pool), Count.NEEDS_RECOVERY)).isZero();
        assertThat(status(pool, others(pool, members).get(0)).stuck().examples())
                .contains("v0");
    }

    @Test
    void aWipedShardIsCounted() {
        var pool = new Pool(2, NODES, 6, 1, 0);
        wipe(
                pool,
                Objects.requireNonNull(node(pool, pool.id(0)).roster().view().shard(1))
                        .nodes());
        pool.clock.runFor(120 * SECOND);
        StatusReport status = status(pool, pool.id(0));
        assertThat(status.cells().total()).isEqualTo(pool.cells());
        assertThat(watched(pool, all(pool), Count.SHARDS_LOSE_QUORUM)).isEqualTo(1);
    }

    @Test
    void silentMembersAreAwaitedUntilTheyComeBack() {
        var pool = new Pool(3, NODES, 6, 1, VOLUMES);
        List<Integer> members = pool.members(0);
        members.forEach(pool::kill);
        pool.clock.runFor(30 * SECOND);
        StatusReport status = status(pool, others(pool, members).get(0));
        assertThat(status.cells().volumes()).isEqualTo(VOLUMES);
        assertThat(status.stuck().examples()).contains("v0");
        assertThat(status.stuck().awaitedNodes()).hasSize(7);
        assertThat(status.stuck().needRecovery()).isZero();

        members.forEach(pool::start);
        // The census can add up before the news of their return has spread, as they count their own cells.
        pool.clock.runFor(3 * SECOND);
        pool.becomesWholeWithin(117 * SECOND);
        assertThat(status(pool, pool.id(0)).healthy()).isTrue();
    }

    @Test
    void removingTheSilentMembersMakesItALoss() {
        var pool = new Pool(3, NODES, 6, 1, VOLUMES);
        List<Integer> members = pool.members(0);
        int survivor = others(pool, members).get(0);
        members.forEach(pool::kill);
        pool.clock.runFor(30 * SECOND);
        var removal = new RosterChange();
        for (int member : members) {
            removal.setRole(
                    Objects.requireNonNull(node(pool, survivor).roster().view().node(member))
                            .name(),
                    NodeRole.REMOVED);
        }
        pool.change(removal);
        pool.clock.runFor(120 * SECOND);
        StatusReport status = status(pool, survivor);
        assertThat(status.cells().volumes()).isEqualTo(VOLUMES);
        assertThat(status.stuck().needNodes()).isZero();
        assertThat(status.stuck().examples()).contains("v0");
        assertThat(explain(pool, survivor, "v0").command()).isEqualTo(Words.RECOVER_COMMAND);
    }

    @Test
    void volumesThatAreCreatedDeletedOrMovedAreNoLoss() {
        var pool = new Pool(5, 18, 6, 1, 1_000);
        var creator = new Creator(pool.client, node(pool, pool.id(0)).roster().view());
        var drain = new RosterChange();
        IntStream.range(3, 10).forEach(n -> drain.setRole("n" + n, NodeRole.DRAINING));
        pool.change(drain);
        for (int round = 0; round < 100; round++) {
            var fresh = List.of(new NewVolume("new" + round, "s0", "s1"));
            creator.createAll(fresh, Creator.Share.ALL, (position, creation) -> {}, () -> {});
            assertThat(pool.run(round, new Action.Delete())).isInstanceOf(Outcome.Answered.class);
            // A change of role puts the volumes of that node in doubt.
            pool.change(new RosterChange().setRole("n12", round % 2 == 0 ? NodeRole.DRAINING : NodeRole.ACTIVE));
            Sighting sighting = pool.await(
                    done -> node(pool, pool.id(0)).inspection().inspector().survey(List.of(), done));
            assertThat(sighting.uncounted()).isEmpty();
            assertThat(sighting.impact().get(Count.STUCK_ALREADY)).isZero();
            pool.clock.runFor(SECOND / 2);
        }
        assertThat(searches(pool)).isGreaterThan(100);
        assertThat(status(pool, pool.id(0)).repair().swapped()).isGreaterThan(100);
    }

    /** As after a lost race to create a name, or on members that missed a deletion. */
    @ParameterizedTest
    @ValueSource(ints = {7, 3})
    void aLeftoverCellIsNeitherAVolumeNorALoss(int seatsLeft) {
        var pool = new Pool(8, 7, 7, 1, 5);
        long cell = 4_711;
        var seats = new ArrayList<Seat>();
        for (int node : all(pool)) {
            Offer.Granted granted = pool.ask(node, Consensus.OFFER, new Offer(List.of(cell), List.of()));
            seats.add(seats.size() < seatsLeft ? granted.seats().get(0).orElseThrow() : new Seat(node, 1, 1));
        }
        var install = new Install(List.of(CellState.first(cell, seats, "v0", new VolumeRecord(1, "s0", "s1"))));
        all(pool).subList(0, seatsLeft).forEach(node -> pool.ask(node, Consensus.INSTALL, install));

        StatusReport status = status(pool, pool.id(0));
        assertThat(status.cells().volumes()).isEqualTo(5);
        assertThat(status.stuck().needRecovery()).isZero();
    }

    @Test
    void aKnownLeftoverIsNotShortOfMembers() {
        var pool = new Pool(8, 9, 9, 1, 5);
        long cell = 4_711;
        List<Integer> members = all(pool).subList(0, Seat.PER_CELL);
        installLeftover(pool, cell, members);
        long withLeftover = status(pool, pool.id(0)).cells().total();

        pool.client.tell(members, Abandonment.METHOD, Priority.BACKGROUND, new Abandonment(cell));
        pool.clock.runFor(2 * SECOND);
        assertThat(status(pool, pool.id(0)).cells().total()).isEqualTo(withLeftover - 1);

        pool.kill(members.get(6));
        pool.clock.runFor(15 * SECOND);
        assertThat(status(pool, pool.id(0)).repair().cellsShort()).isZero();
    }

    @Test
    void aLeftoverIsNotLeftShortWhenOnlySomeMembersKnowItForOne() {
        var pool = new Pool(8, 9, 9, 1, 5);
        // The first member counts this cell for status, and the second drives its repair.
        long cell = 4_712;
        List<Integer> members = all(pool).subList(0, Seat.PER_CELL);
        installLeftover(pool, cell, members);
        pool.client.tell(members.subList(1, 7), Abandonment.METHOD, Priority.BACKGROUND, new Abandonment(cell));
        pool.clock.runFor(2 * SECOND);

        pool.kill(members.get(6));
        // Too soon for the first member to step in, as it never can while waves go on.
        pool.clock.runFor(6 * SECOND);
        assertThat(status(pool, pool.id(0)).repair().cellsShort()).isZero();
    }

    private static void installLeftover(Pool pool, long cell, List<Integer> members) {
        List<Seat> seats = members.stream()
                .map(node -> pool.ask(node, Consensus.OFFER, new Offer(List.of(cell), List.of()))
                        .seats()
                        .get(0)
                        .orElseThrow())
                .toList();
        var install = new Install(List.of(CellState.first(cell, seats, "v0", new VolumeRecord(1, "s0", "s1"))));
        members.forEach(node -> pool.ask(node, Consensus.INSTALL, install));
    }

    @Test
    void nothingIsAskedWhileNothingChanges() {
        var pool = new Pool(6, 18, 6, 1, VOLUMES);
        pool.clock.runFor(60 * SECOND);
        long before = searches(pool);
        pool.clock.runFor(600 * SECOND);
        assertThat(status(pool, pool.id(0)).healthy()).isTrue();
        assertThat(searches(pool)).isEqualTo(before);
    }

    @Test
    void theShardsOfOneNodeShareItsRequests() {
        int nodes = 16;
        var pool = Pool.withShards(nodes, 4_000, 1_024);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(30 * SECOND);
        long before = searches(pool);

        pool.network.isolate(node -> node == pool.id(5));
        pool.clock.runFor(40 * SECOND);

        assertThat(searches(pool) - before).isPositive().isLessThan(2L * nodes * nodes);
    }

    @Test
    void nodesDoNotAllAskAfterASilentRackAtOnce() {
        var pool = new Pool(7, 120, 6, 1, VOLUMES);
        pool.clock.runFor(30 * SECOND);
        List<Integer> rack = pool.idsIn(4);
        long before = searches(pool);
        pool.network.isolate(rack::contains);
        while (searches(pool) == before) {
            assertThat(pool.clock.nowNs()).isLessThan(120 * SECOND);
            pool.clock.runFor(SECOND / 50);
        }
        pool.clock.runFor(SECOND / 4);
        long early = searches(pool) - before;
        pool.clock.runFor(SECOND);
        assertThat(early).isLessThan((searches(pool) - before) * 3 / 4);
    }

    @Test
    void aSurveyWaitsOnlyOnceForASilentZone() {
        var pool = new Pool(9, 120, 15, 3, 600);
        pool.clock.runFor(120 * SECOND);
        List.of(1, 4, 7, 10, 13).forEach(rack -> pool.idsIn(rack).forEach(pool::kill));
        pool.clock.runFor(5 * SECOND);
        long beganNs = pool.clock.nowNs();
        StatusReport status = status(pool, pool.id(0));
        assertThat(pool.clock.nowNs() - beganNs).isLessThan(Timeouts.USUAL_NS + SECOND);
        assertThat(status.cells().total()).isEqualTo(pool.cells());
        assertThat(status.cells().withoutQuorum()).isEqualTo(200);
    }

    private static void wipe(Pool pool, List<Integer> nodes) {
        nodes.forEach(pool::kill);
        nodes.forEach(pool::startEmpty);
    }

    private static long volumesWithAtLeast(int seats, Pool pool, List<Integer> nodes) {
        return IntStream.range(0, VOLUMES)
                .filter(volume ->
                        pool.members(volume).stream().filter(nodes::contains).count() >= seats)
                .count();
    }

    private static long watched(Pool pool, List<Integer> nodes, Count count) {
        return nodes.stream()
                .mapToLong(id -> node(pool, id).inspection().unseatedCells().get(count))
                .sum();
    }

    private static long searches(Pool pool) {
        return all(pool).stream()
                .flatMap(id -> node(pool, id).requestCounts().stream())
                .filter(count -> List.of("glance", "recovery.by-cell").contains(count.method()))
                .mapToLong(RequestCount::served)
                .sum();
    }

    private static List<Integer> all(Pool pool) {
        return node(pool, pool.id(0)).roster().view().nodeIds();
    }

    private static List<Integer> others(Pool pool, List<Integer> members) {
        return IntStream.range(0, NODES)
                .mapToObj(pool::id)
                .filter(id -> !members.contains(id))
                .toList();
    }

    private static Node node(Pool pool, int id) {
        return pool.at(id).node();
    }
}
