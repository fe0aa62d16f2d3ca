package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.creation.Abandonment;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.inspect.FormerSeats;
import dev.tidepool.inspect.Inspector;
import dev.tidepool.inspect.ListedSeats;
import dev.tidepool.inspect.RemovalCost;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.node.Node;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RoleDelivery;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterReader;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A draining node counts 0 only when no cell needs it, and it gets there whatever rows it holds. */
class DrainTest {
    private static final long STRAY = 42;

    private final Pool pool = new Pool(1, 16, 4, 1, 8);

    @Test
    void aNodeThatHasJustStartedDoesNotLookEmpty() {
        int node = pool.members(0).get(0);
        long seats = seatsOf(node);
        pool.kill(node);
        pool.start(node);

        assertThat(seatsOf(node)).isEqualTo(seats).isPositive();
    }

    @Test
    void aRoleIsTakenToANodeThatGossipDoesNotReach() {
        int node = pool.id(15);
        pool.network.cut(pool.running::containsKey, to -> to == node);
        drain(List.of(node));
        RosterView own = pool.at(node).node().roster().view();
        assertThat(own.role(node)).isEqualTo(NodeRole.ACTIVE);

        RosterView asked = pool.at(pool.id(0)).node().roster().view();
        Set<Integer> told = pool.await(done -> RoleDelivery.run(pool.client, asked, List.of(node), done));

        assertThat(told).containsExactly(node);
        assertThat(own.role(node)).isEqualTo(NodeRole.DRAINING);
    }

    @Test
    void aCreatorWithAnOldRosterPutsNoCellOnADrainedNode() {
        var reader = new RosterReader(pool.client, List.of(pool.id(0)));
        assertThat(pool.<Boolean>await(done -> reader.fetch(SECOND, done))).isTrue();
        List<Integer> rack = pool.idsIn(0);
        drain(rack);
        pool.within(20 * SECOND, () -> areEmpty(rack));

        Creation creation = pool.await(
                done -> new Creator(pool.client, reader.view()).create(new NewVolume("new", "s0", "s1"), done));

        assertThat(Objects.requireNonNull(creation.route()).location().nodes()).doesNotContainAnyElementsOf(rack);
    }

    @Test
    void aDrainedNodeTakesNoSeatInAnotherCell() {
        CellState state = pool.newest(pool.routes.get(0).cell());
        int outsider = pool.running.keySet().stream()
                .filter(node -> state.membership().seatOf(node) == null)
                .findFirst()
                .orElseThrow();
        drain(List.of(outsider));
        pool.clock.runFor(2 * SECOND);

        assertThat(pool.ask(outsider, Consensus.OFFER, new Offer(List.of(), List.of(state)))
                        .seats())
                .containsExactly(Optional.empty());
    }

    @Test
    void aSeatWhoseStateIsYetToComeIsGoneBeforeTheNodeIsDrained() {
        int node = pool.id(5);
        pool.offer(node, new Offer(List.of(STRAY), List.of()));
        drain(List.of(node));
        pool.within(20 * SECOND, () -> seatsOf(node) == 0);

        assertThat(pool.at(node).node().replicas().get(STRAY)).isNull();
    }

    @Test
    void aClaimThatComesAfterTheDrainCannotNameTheDrainedNodes() {
        List<Integer> members = IntStream.range(0, 7).mapToObj(pool::id).toList();
        List<Seat> seats = members.stream()
                .map(node -> pool.offer(node, new Offer(List.of(STRAY), List.of())))
                .toList();
        CellState unclaimed = CellState.first(STRAY, seats, "late", new VolumeRecord(1, "s0", "s1"));
        members.forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(unclaimed))));
        drain(members);
        pool.within(40 * SECOND, () -> areEmpty(members));

        var claim = new Amendment.Claim("late", 0, 1, unclaimed.location());
        CatalogReply<Entries> reply = pool.await(done ->
                pool.at(pool.id(8)).node().catalog().client().claim(List.of(claim), Priority.CLIENT, SECOND, done));

        assertThat(Objects.requireNonNull(reply.answer()).first().location()).isNull();
    }

    @Test
    void aNodeThatMissedADeletionIsDrained() {
        long cell = pool.routes.get(0).cell();
        List<Integer> members = pool.members(0);
        int node = members.get(0);
        int deleter = members.get(1);
        pool.network.cut(members::contains, to -> to == node);
        pool.<Outcome>await(
                done -> pool.at(deleter).node().submit("v0", Request.of(new Action.Delete(), SECOND), done));
        members.subList(1, 7).forEach(other -> pool.at(other).node().replicas().drop(cell));
        pool.network.heal();
        assertThat(Objects.requireNonNull(pool.at(node).node().replicas().state(cell))
                        .deleted())
                .isFalse();

        drain(List.of(node));

        pool.within(40 * SECOND, () -> seatsOf(node) == 0);
    }

    /** The name is taken and free by turns, each for as long as the node's round trip to the catalog. */
    @ParameterizedTest
    @ValueSource(ints = {0, 25, 50, 75})
    void aLeftoverOfANameThatKeepsChangingHandsHoldsUpNoDrain(int phaseMs) {
        List<Integer> members =
                IntStream.range(0, 7).mapToObj(i -> pool.addNode()).toList();
        pool.clock.runFor(3 * SECOND);
        int node = members.get(0);
        List<Seat> seats = members.stream()
                .map(member -> pool.offer(member, new Offer(List.of(STRAY), List.of())))
                .toList();
        CellState loser = CellState.first(STRAY, seats, "restless", new VolumeRecord(1, "s0", "s1"));
        pool.ask(node, Consensus.INSTALL, new Install(List.of(loser)));
        pool.client.tell(List.of(node), Abandonment.METHOD, Priority.BACKGROUND, new Abandonment(STRAY));
        pool.within(
                5 * SECOND, () -> pool.at(node).node().replicas().leftovers().has(STRAY));
        pool.network.distance(node, 25 * MS);
        createAndDeleteEvery(100 * MS, "restless");
        pool.clock.runFor(phaseMs * MS);

        drain(List.of(node));

        pool.within(
                20 * SECOND,
                () -> pool.at(node).node().roster().view().role(node) == NodeRole.DRAINING && seatsOf(node) == 0);
    }

    private void createAndDeleteEvery(long periodNs, String name) {
        Node caller = pool.at(pool.id(0)).node();
        new Creator(pool.client, caller.roster().view()).create(new NewVolume(name, "s0", "s1"), creation -> {});
        pool.clock.after(
                periodNs / 2, () -> caller.submit(name, Request.of(new Action.Delete(), SECOND), outcome -> {}));
        pool.clock.after(periodNs, () -> createAndDeleteEvery(periodNs, name));
    }

    @Test
    void aNodeThatMissedTheWholeMoveOfAShardLeavesIt() {
        var small = new Pool(1, 7, 7, 1, 2, 16, volume -> 1);
        IntStream.range(0, 8).forEach(added -> small.addNode());
        small.clock.runFor(3 * SECOND);
        int absent = small.id(6);
        small.kill(absent);
        List<Integer> others = IntStream.range(0, 6).mapToObj(small::id).toList();
        var drain = new RosterChange();
        var removal = new RosterChange();
        for (int i = 0; i < others.size(); i++) {
            drain.setRole("n" + i, NodeRole.DRAINING);
            removal.setRole("n" + i, NodeRole.REMOVED);
        }
        small.change(drain);
        small.within(
                90 * SECOND,
                () -> others.stream()
                        .allMatch(
                                node -> small.at(node).node().repair().census().seats() == 0));
        others.forEach(small::kill);
        // It drains too, or it might be offered a seat in a shard and learn of the move that way.
        small.change(removal.setRole("n6", NodeRole.DRAINING));

        small.start(absent);
        small.clock.runFor(60 * SECOND);

        assertThat(small.at(absent).node().repair().census().seats()).isZero();
        small.becomesWholeWithin(0);
    }

    /** Its own disk may be good, and only not mounted. */
    @Test
    void aNodeOnAnEmptyFolderIsNeededForAsLongAsCellsNameIt() {
        List<Integer> members = pool.members(0);
        int emptied = members.get(0);
        // A member that knew of only some of the deaths would offer the node a new seat.
        pool.change(new RosterChange().stopRepair(true));
        members.subList(0, 5).forEach(pool::kill);
        pool.startEmpty(emptied);
        drain(List.of(emptied));
        pool.clock.runFor(15 * SECOND);
        pool.change(new RosterChange().stopRepair(false));
        pool.clock.runFor(30 * SECOND);
        assertThat(pool.at(emptied).node().replicas().get(pool.routes.get(0).cell()))
                .isNull();
        assertThat(stillNamed(emptied)).isTrue();

        members.subList(1, 5).forEach(pool::start);
        pool.becomesWholeWithin(30 * SECOND);
        // A member that returns may renew the lost seat in place, before it hears of the drain.
        pool.within(
                15 * SECOND,
                () -> !stillNamed(emptied)
                        && pool.at(emptied).node().repair().census().seats() == 0);
        assertThat(objectionOfCatalog(pool, emptied)).isEmpty();
    }

    @Test
    @Medium
    void soAreAllTheMembersOfACellOnEmptyFolders() {
        var large = new Pool(1, 42, 6, 1, 1, 1, volume -> 1);
        List<Integer> shard = Objects.requireNonNull(
                        large.at(large.id(0)).node().roster().view().shard(0))
                .nodes();
        List<Integer> members = large.members(0);
        List<Integer> unneeded =
                members.stream().filter(node -> !shard.contains(node)).toList();
        assertThat(unneeded).as("members that hold no other cell").hasSizeGreaterThanOrEqualTo(4);
        members.forEach(large::losePower);
        members.forEach(large::startEmpty);
        var drain = new RosterChange();
        large.infos.stream()
                .filter(info -> unneeded.contains(info.id()))
                .forEach(info -> drain.setRole(info.name(), NodeRole.DRAINING));
        large.change(drain);
        large.clock.runFor(30 * SECOND);
        assertThat(large.listed(0).nodes()).containsAll(unneeded);

        for (int node : unneeded) {
            assertThat(large.at(node).node().repair().census().seats()).isZero();
            assertThat(objectionOfCatalog(large, node).orElseThrow()).startsWith("v0 is listed on");
        }
        int bystander = large.running.keySet().stream()
                .filter(node -> !members.contains(node)
                        && large.at(node).node().repair().census().seats() == 0)
                .findFirst()
                .orElseThrow();
        assertThat(objectionOfCatalog(large, bystander)).isEmpty();

        Inspector inspector = large.at(bystander).node().inspection().inspector();
        RemovalCost cost = large.await(done -> inspector.costOfRemoving(Set.of(unneeded.get(0)), done));
        assertThat(cost.isNothing()).isFalse();
    }

    @Test
    @Medium
    void andThoseOfAShard() {
        var large = new Pool(1, 42, 6, 1, 1, 1, volume -> 1);
        List<Integer> shard = Objects.requireNonNull(
                        large.at(large.id(0)).node().roster().view().shard(0))
                .nodes();
        shard.forEach(large::losePower);
        shard.forEach(large::startEmpty);
        large.clock.runFor(30 * SECOND);

        assertThat(objectionOfCatalog(large, shard.get(0)).orElseThrow()).contains("shard");
    }

    @Test
    void andNewMembersThatTheCatalogDoesNotListYet() {
        var large = new Pool(1, 42, 6, 1, 1, 1, volume -> 1);
        var move = new HalfMove(large, large.newest(large.routes.get(0).cell()));
        List<Integer> shard = Objects.requireNonNull(
                        large.at(large.id(0)).node().roster().view().shard(0))
                .nodes();
        List<Integer> emptied =
                move.newcomers.stream().filter(node -> !shard.contains(node)).toList();
        assertThat(emptied).hasSizeGreaterThanOrEqualTo(4);
        emptied.forEach(large::losePower);
        emptied.forEach(large::startEmpty);
        large.clock.runFor(30 * SECOND);
        assertThat(large.listed(0).nodes()).doesNotContainAnyElementsOf(emptied);

        List<Integer> all = List.copyOf(large.running.keySet());
        FormerSeats.Found named = large.await(done -> FormerSeats.find(large.client, emptied, all, done));
        assertThat(named.doubted()).containsAll(emptied);

        large.network.cutMethod(MethodCode.INSPECT_FORMER_SEATS.code);
        FormerSeats.Found silence = large.await(done -> FormerSeats.find(large.client, emptied, all, done));
        assertThat(silence.doubted()).isEmpty();
        assertThat(silence.unheard()).containsAll(all);
    }

    @Test
    void membersThatAreNotHeardGiveNoConsent() {
        var large = new Pool(1, 42, 6, 1, 1, 1, volume -> 1);
        List<Integer> former = large.members(0);
        var move = new HalfMove(large, large.newest(large.routes.get(0).cell()));
        List<Integer> shard = Objects.requireNonNull(
                        large.at(large.id(0)).node().roster().view().shard(0))
                .nodes();
        int newcomer = move.newcomers.stream()
                .filter(node -> !shard.contains(node))
                .findFirst()
                .orElseThrow();

        assertThat(objectionOfCatalog(large, newcomer)).isEmpty();
        assertThat(objectionOfCatalog(large, newcomer, Set.copyOf(former))).isPresent();
    }

    private static Optional<String> objectionOfCatalog(Pool of, int node) {
        return objectionOfCatalog(of, node, Set.of());
    }

    private static Optional<String> objectionOfCatalog(Pool of, int node, Set<Integer> unheard) {
        RosterView roster = of.at(node).node().roster().view();
        List<NodeInfo> nodes = List.of(Objects.requireNonNull(roster.node(node)));
        return of.await(done -> ListedSeats.objection(of.client, roster, nodes, unheard, done));
    }

    @Test
    void aCellThatItsCreatorGaveUpDoesNotWaitForTheDrainedNodes() {
        List<Integer> members = IntStream.range(0, 7).mapToObj(pool::id).toList();
        List<Seat> seats = members.stream()
                .map(node -> pool.offer(node, new Offer(List.of(STRAY), List.of())))
                .toList();
        List<Integer> drained = members.subList(3, 7);
        drain(drained);
        pool.within(20 * SECOND, () -> areEmpty(drained));
        drained.forEach(pool::kill);
        CellState late = CellState.first(STRAY, seats, "v0", new VolumeRecord(1, "s0", "s1"));
        members.subList(0, 3).forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(late))));

        Node asker = pool.at(pool.id(8)).node();
        Sighting sighting = pool.await(done -> asker.inspection().inspector().survey(List.of(), done));

        StatusReport status = StatusReport.of(null, Roll.of(asker.roster().view()), sighting, List.of(), 0);
        assertThat(status.cells().withoutQuorum()).isZero();
    }

    private boolean stillNamed(int node) {
        List<Integer> all = List.copyOf(pool.running.keySet());
        return pool.<FormerSeats.Found>await(done -> FormerSeats.find(pool.client, List.of(node), all, done))
                .doubted()
                .contains(node);
    }

    private void drain(List<Integer> nodes) {
        var change = new RosterChange();
        nodes.forEach(node -> change.setRole(nameOf(node), NodeRole.DRAINING));
        pool.change(change);
    }

    private String nameOf(int node) {
        return pool.infos.stream()
                .filter(info -> info.id() == node)
                .findFirst()
                .orElseThrow()
                .name();
    }

    private boolean areEmpty(List<Integer> nodes) {
        return nodes.stream().allMatch(node -> seatsOf(node) == 0);
    }

    private long seatsOf(int node) {
        return pool.at(node).node().repair().census().seats();
    }
}
