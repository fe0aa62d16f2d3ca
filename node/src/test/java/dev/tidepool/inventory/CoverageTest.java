package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.repair.Pool;
import dev.tidepool.repair.sync.StateRelay;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a search is complete, though rosters and rows are out of date. The one volume is on s0 and s1. */
@Medium
class CoverageTest {
    private static final VolumeQuery ON_S3 = VolumeQuery.ALL.onServer("s3");

    private final Pool pool = new Pool(1, 30, 6, 1, 1);
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();
    private final List<Integer> members = membersWithTheDriverLast();
    private final List<Integer> behind = members.subList(4, 7);
    private final DirectInventory inventory = asking(roster.nodes());

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 60})
    void aWipeThatTheOtherMembersHaveNotHeardOfMakesNoListComplete(int secondsAfterTheWipe) {
        attachS3WithoutThoseBehind();
        members.subList(0, 4).forEach(pool::kill);
        pool.network.cut(from -> from >= 0 && !behind.contains(from), behind::contains);
        pool.startEmpty(members.get(3));
        pool.clock.runFor(secondsAfterTheWipe * SECOND);

        assertThat(page(inventory, ON_S3).complete()).isFalse();
        assertThat(barS3()).isEqualTo(ServerChange.Status.UNKNOWN);
    }

    @Test
    void aWipeThatNobodyHasHeardOfCostsOnlyItsOwnSeat() {
        pool.change(new RosterChange().stopRepair(true));
        pool.kill(members.get(0));
        pool.kill(members.get(3));
        pool.network.cut(from -> from >= 0 && !behind.contains(from), behind::contains);
        pool.startEmpty(members.get(3));
        pool.clock.runFor(8 * SECOND);

        assertThat(page(inventory, ON_S3).complete()).isTrue();
    }

    @Test
    @Slow
    void aFormerMembersRowsStopNoListOnceTheNodesThatTheyNameAreGone() {
        var small = new Pool(1, 12, 4, 1, 20_000);
        for (List<Integer> drained : List.of(List.of(1), List.of(2, 3, 4, 5))) {
            var change = new RosterChange();
            drained.forEach(at -> change.setRole(small.infos.get(at).name(), NodeRole.DRAINING));
            small.change(change);
            small.within(
                    300 * SECOND,
                    () -> drained.stream()
                            .allMatch(at -> small.at(small.id(at))
                                            .node()
                                            .repair()
                                            .census()
                                            .seats()
                                    == 0));
        }
        List.of(2, 3, 4, 5).forEach(at -> small.kill(small.id(at)));
        small.clock.runFor(40 * SECOND);

        RosterView view = small.at(small.id(0)).node().roster().view();
        var asker =
                new DirectInventory(small.client, new ShardMap(view, null), view::nodes, view.nodeIds(), node -> {});
        VolumePage page = small.await(done -> asker.list(VolumeQuery.ALL.onServer("s0"), 10 * SECOND, done));
        assertThat(page.complete()).isTrue();
    }

    @Test
    void membersThatTheAskerDoesNotKnowOfCountAsSilent() {
        attachS3WithoutThoseBehind();
        List<NodeInfo> known = roster.nodes().stream()
                .filter(node -> !members.subList(0, 4).contains(node.id()))
                .toList();

        VolumePage page = page(asking(known), ON_S3);
        assertThat(page.volumes()).containsExactly(new VolumePage.Volume("v0", new VolumeRecord(2, "s0", "s3")));
    }

    @Test
    void aFormerMemberDoesNotSpeakForTheSeatThatItGaveUp() {
        pool.change(new RosterChange().stopRepair(true));
        int heir = swapAndAttachS3WithoutThoseBehind();
        members.subList(0, 3).forEach(pool::kill);
        pool.kill(heir);
        pool.network.heal();

        assertThat(page(inventory, ON_S3).complete()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void membersThatStayAGenerationBehindForLongMakeNoListComplete(int wiped) {
        int heir = leaveThoseBehindForLongAfterASwap();
        List<Integer> current = List.of(heir, members.get(0), members.get(1), members.get(2));
        current.forEach(pool::kill);
        pool.network.heal();
        pool.network.cut(from -> from == members.get(3), behind::contains);
        current.subList(0, wiped).forEach(pool::startEmpty);
        pool.clock.runFor(8 * SECOND);

        assertThat(page(inventory, ON_S3).complete()).isFalse();
        assertThat(barS3()).isEqualTo(ServerChange.Status.UNKNOWN);
    }

    /** The others are silent, or removed. A list before the loss has the catalog's members remember a holder. */
    @ParameterizedTest
    @CsvSource({
        "4, false, false",
        "4, false, true",
        "4, true, true",
        "7, false, false",
        "7, false, true",
        "0, true, true"
    })
    void aCellThatNoAnsweringNodeHoldsIsNamed(int wiped, boolean removed, boolean listedBefore) {
        var large = new Pool(1, 60, 6, 1, 1);
        RosterView view = large.at(outsider(large)).node().roster().view();
        var asker =
                new DirectInventory(large.client, new ShardMap(view, null), view::nodes, view.nodeIds(), node -> {});
        Supplier<VolumePage> list =
                () -> large.await(done -> asker.list(VolumeQuery.ALL.onServer("s0"), 10 * SECOND, done));
        if (listedBefore) {
            assertThat(list.get().complete()).isTrue();
        }
        List<Integer> lost = large.members(0);
        lost.forEach(large::kill);
        lost.subList(0, wiped).forEach(large::startEmpty);
        if (removed) {
            var change = new RosterChange();
            lost.subList(wiped, Seat.PER_CELL)
                    .forEach(node -> change.setRole(
                            Objects.requireNonNull(view.node(node)).name(), NodeRole.REMOVED));
            large.change(change);
        }
        large.clock.runFor(8 * SECOND);

        VolumePage page = list.get();
        assertThat(page.complete()).isFalse();
        assertThat(page.doubt()).startsWith("volume v0 has no quorum").contains("tidepool recover");
        VolumePage own = large.await(done -> asker.list(VolumeQuery.ALL.withPrefix("v"), 10 * SECOND, done));
        assertThat(own.doubt()).startsWith("volume v0 has no quorum");
        VolumePage anotherTenants =
                large.await(done -> asker.list(VolumeQuery.ALL.withPrefix("acme/"), 10 * SECOND, done));
        assertThat(anotherTenants.doubt()).isNull();
        assertThat(large.<ServerChange>await(done -> asker.bar("s0", done)).status())
                .isEqualTo(ServerChange.Status.UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void aShardThatIsLostWithTheCellIsNamed(int wiped) {
        int shard = Shards.keyOf("v0") % Shards.count(roster);
        var lost = new TreeSet<>(members);
        lost.addAll(Objects.requireNonNull(roster.shard(shard)).nodes());
        List<Integer> silent = members.subList(wiped, Seat.PER_CELL);
        lost.forEach(pool::kill);
        lost.stream().filter(node -> !silent.contains(node)).forEach(pool::startEmpty);
        pool.clock.runFor(20 * SECOND);

        VolumePage page = page(inventory, VolumeQuery.ALL.onServer("s0"));
        assertThat(page.complete()).isFalse();
        assertThat(page.doubt()).matches("shard \\d of the catalog has no quorum.*");
    }

    /** No running node but the wiped ones knows of the wipe, so the cell looks whole, and its holders look intact. */
    @ParameterizedTest
    @ValueSource(ints = {4, 7})
    void wipesThatNoOtherNodeHasHeardOfMakeNoListComplete(int wiped) {
        assertThat(page(inventory, ON_S3).complete()).isTrue();
        attachS3WithoutThoseBehind();
        List<Integer> lost = members.subList(0, wiped);
        int informant = outsider(pool);
        lost.forEach(pool::kill);
        IntPredicate aware = node -> node == informant || lost.contains(node);
        pool.network.cut(aware, to -> to >= 0 && !aware.test(to));
        lost.forEach(pool::startEmpty);
        pool.clock.runFor(20 * SECOND);

        assertThat(page(inventory, ON_S3).complete()).isFalse();
        assertThat(barS3()).isEqualTo(ServerChange.Status.UNKNOWN);
    }

    @Test
    void aPointerThatWasDroppedWhileMembersWereBehindHidesNothing() {
        int heir = leaveThoseBehindForLongAfterASwap();
        pool.at(members.get(3)).node().replicas().drop(pool.routes.get(0).cell());
        List<Integer> current = List.of(heir, members.get(0), members.get(1), members.get(2));
        current.forEach(pool::kill);
        pool.network.heal();
        pool.startEmpty(heir);
        pool.clock.runFor(8 * SECOND);

        assertThat(page(inventory, ON_S3).complete()).isFalse();
        assertThat(barS3()).isEqualTo(ServerChange.Status.UNKNOWN);
    }

    /** A first search takes the nodes a round trip of their own, so no answer comes within the asker's first wait. */
    @Test
    void nodesThatWereSilentAreWaitedForOnceTheyAreBack() {
        pool.network.delay(SECOND / 25, SECOND / 24);
        var search = new Candidates.Search(
                1,
                Bytes.EMPTY,
                Bytes.utf8("s3"),
                false,
                Bytes.EMPTY,
                10,
                roster.nodeIds().subList(0, 15));
        List<NodeInfo> asked = roster.nodes().subList(0, 15);

        SearchRound round = pool.await(done -> new SearchRound(
                        pool.client,
                        asked,
                        Set.of(),
                        search,
                        false,
                        false,
                        List.of(),
                        pool.clock.nowNs() + 5 * SECOND,
                        done)
                .start());
        assertThat(round.silent()).isEmpty();
    }

    @Test
    void aPointerIsKeptUntilEveryMemberHasCaughtUp() {
        leaveThoseBehindForLongAfterASwap();
        long cell = pool.routes.get(0).cell();
        var former = pool.at(members.get(3)).node().replicas();
        assertThat(former.get(cell)).isNotNull();

        // Or the cell would move back to it.
        pool.change(new RosterChange()
                .setRole(Objects.requireNonNull(roster.node(members.get(3))).name(), NodeRole.DRAINING));
        pool.network.heal();
        pool.within(200 * SECOND, () -> former.get(cell) == null);
    }

    /** The name is another cell's, as after a lost race or its reuse, or nobody's, as after a deletion that the node missed. */
    @ParameterizedTest
    @CsvSource({"v0, false", "v0, true", "gone, false"})
    void aLeftoverWhoseMembersWereWipedSinceHoldsUpNoListOrBar(String name, boolean deleted) {
        long stray = 42;
        List<Integer> nodes = roster.nodeIds().subList(0, Seat.PER_CELL);
        List<Seat> seats = nodes.stream()
                .map(node -> pool.ask(node, Consensus.OFFER, new Offer(List.of(stray), List.of())))
                .map(granted -> granted.seats().get(0).orElseThrow())
                .toList();
        nodes.subList(1, 5).forEach(this::wipe);
        var first = CellState.first(stray, seats, name, new VolumeRecord(1, "s0", "s1"));
        CellState state = deleted ? new Batch(List.of(new Command(1, 1, new Action.Delete()))).applyTo(first) : first;
        pool.change(new RosterChange().stopRepair(true));
        pool.ask(nodes.get(0), Consensus.INSTALL, new Install(List.of(state)));

        assertThat(page(inventory, ON_S3).complete()).isTrue();
        assertThat(barS3()).isEqualTo(ServerChange.Status.OK);
        assertThat(pool.at(nodes.get(0)).node().replicas().state(stray)).isEqualTo(state);
    }

    @Test
    void theRowOfAMemberThatMissedTheRenewalOfFourSeatsHoldsUpNoListOrBar() {
        int away = members.get(6);
        long cell = pool.routes.get(0).cell();
        CellState old = pool.newest(cell);
        pool.kill(away);
        members.subList(0, 4).forEach(this::wipe);
        pool.change(new RosterChange().stopRepair(true));
        pool.network.cut(from -> pool.members(0).contains(from) || members.contains(from), to -> to == away);
        pool.network.cutMethod(StateRelay.METHOD.code());
        pool.start(away);
        pool.clock.runFor(8 * SECOND);
        assertThat(pool.at(away).node().replicas().state(cell)).isEqualTo(old);

        assertThat(page(inventory, ON_S3).complete()).isTrue();
        assertThat(barS3()).isEqualTo(ServerChange.Status.OK);
    }

    /** The driver is among those behind, or it would have the cell follow the attach, and newcomers would tell them. */
    private List<Integer> membersWithTheDriverLast() {
        List<Integer> nodes = pool.drivers(0);
        Collections.rotate(nodes, -1);
        return nodes;
    }

    /** A node that has no seat in the volume's cell. */
    private static int outsider(Pool of) {
        return of.running.keySet().stream()
                .filter(id -> !of.members(0).contains(id))
                .findFirst()
                .orElseThrow();
    }

    private void wipe(int node) {
        pool.kill(node);
        pool.startEmpty(node);
        pool.clock.runFor(10 * SECOND);
    }

    /** For over three times the least life of a pointer. Other nodes still reach them, so they keep their seats. */
    private int leaveThoseBehindForLongAfterASwap() {
        pool.change(new RosterChange().stopRepair(true));
        int heir = swapAndAttachS3WithoutThoseBehind();
        pool.network.heal();
        pool.network.cut(from -> from == heir || members.subList(0, 4).contains(from), behind::contains);
        pool.change(new RosterChange().stopRepair(false));
        pool.clock.runFor(200 * SECOND);
        long cell = pool.routes.get(0).cell();
        assertThat(behind).allMatch(node -> pool.at(node).node().replicas().generation(cell) == 0);
        return heir;
    }

    /** Returns the node that takes the fourth seat. Those behind stay cut off. */
    private int swapAndAttachS3WithoutThoseBehind() {
        CellState first = pool.newest(pool.routes.get(0).cell());
        int heir = roster.nodeIds().stream()
                .filter(id -> !members.contains(id))
                .findFirst()
                .orElseThrow();
        var seats = new ArrayList<>(first.membership().seats());
        seats.set(
                first.membership().nodes().indexOf(members.get(3)),
                pool.ask(heir, Consensus.OFFER, new Offer(List.of(), List.of(first)))
                        .seats()
                        .get(0)
                        .orElseThrow());
        pool.network.isolate(behind::contains);
        CellState swapped =
                pool.answer(0, new Action.Reseat(new Membership(1, seats))).state();
        List.of(heir, members.get(3)).forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(swapped))));
        pool.answer(0, new Action.Attach("s0", 1, "s3"));
        return heir;
    }

    private void attachS3WithoutThoseBehind() {
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(behind::contains);
        pool.answer(0, new Action.Attach("s0", 1, "s3"));
        pool.network.heal();
    }

    private DirectInventory asking(List<NodeInfo> nodes) {
        return new DirectInventory(pool.client, new ShardMap(roster, null), () -> nodes, roster.nodeIds(), node -> {});
    }

    private VolumePage page(DirectInventory asker, VolumeQuery query) {
        return pool.await(done -> asker.list(query, 10 * SECOND, done));
    }

    private ServerChange.Status barS3() {
        return pool.<ServerChange>await(done -> inventory.bar("s3", done)).status();
    }
}
