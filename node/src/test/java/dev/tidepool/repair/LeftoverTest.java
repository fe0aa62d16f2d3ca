package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.creation.Abandonment;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Request;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.node.Node;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.Callers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that no volume uses are not counted as cells in trouble, and those that one does use are. */
class LeftoverTest {
    private static final long STRAY = 42;

    private final Pool pool = new Pool(1, 24, 12, 3, 1);

    /** The name is another cell's, as after a lost race, or nobody's, as after a deletion that the node missed. */
    @ParameterizedTest
    @ValueSource(strings = {"v0", "deleted"})
    void aLeftoverIsNotCountedAsShortOfMembers(String name) {
        List<Integer> members = leaveARowWithTheFirstMember(name);
        for (int node : members.subList(1, 5)) {
            pool.kill(node);
            pool.clock.runFor(4 * SECOND);
        }
        assertThat(pool.holders(STRAY)).isPositive();

        pool.becomesWholeWithin(0);

        pool.kill(pool.id(5));
        pool.becomesWholeWithin(5 * SECOND);
        pool.within(
                120 * SECOND, () -> pool.at(members.get(0)).node().replicas().get(STRAY) == null);
        pool.becomesWholeWithin(0);
    }

    @Test
    void norOnceItsNodeIsBackAndFindsThatItsPartnersHaveNoRow() {
        int node = leaveARowWithTheFirstMember("deleted").get(0);
        pool.kill(node);
        pool.start(node);
        pool.within(
                10 * SECOND, () -> pool.at(node).node().replicas().leftovers().has(STRAY));
    }

    @Test
    void norDoesItKeepARebootedNodeFromBeingReady() {
        int node = leaveARowWithTheFirstMember("deleted").get(0);
        pool.losePower(node);
        pool.start(node);
        pool.within(5 * SECOND, () -> isReady(node));
        assertThat(pool.census().swapped()).as("renewals").isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"v0", "deleted"})
    void norAWipedOneWhileFailoversGoOn(String name) {
        int node = leaveARowWithTheFirstMember(name).get(1);
        keepStorming();
        pool.kill(node);
        pool.startEmpty(node);

        pool.within(10 * SECOND, () -> isReady(node));
    }

    private void keepStorming() {
        var client = Callers.on(pool.client);
        client.submit(pool.routes.get(0), Request.of(new Action.Promote("s1", 1), SECOND), outcome -> {});
        pool.clock.after(SECOND / 200, this::keepStorming);
    }

    /** Four seats look sound, so the swap is tried again and again. But three of those members never got the state. */
    @Test
    void aSwapThatCannotSucceedIsSoonGivenUp() {
        List<Integer> members = leaveARowWithTheFirstMember("v0");
        for (int node : members.subList(4, 7)) {
            pool.kill(node);
            pool.startEmpty(node);
            pool.clock.runFor(3 * SECOND);
        }
        pool.clock.runFor(8 * SECOND);

        assertThat(pool.census().cellsWithAtMost(6)).isZero();
        assertThat(status().healthy()).isTrue();
    }

    /** Repair counts the rebooted node's earlier seats in full, though by now it holds none. So only status sees a loss. */
    @Test
    void aMissedDeletionIsNotShortOfAMemberThatHasSinceRebooted() {
        var seats = new ArrayList<>(
                pool.newest(pool.routes.get(0).cell()).membership().seats());
        pool.losePower(seats.get(2).node());
        pool.start(seats.get(2).node());
        pool.clock.runFor(200 * SECOND);
        int behind = seats.get(0).node();
        seats.set(0, pool.offer(behind, new Offer(List.of(STRAY), List.of())));
        CellState missed = CellState.first(STRAY, seats, "deleted", new VolumeRecord(1, "s0", "s3"));
        pool.ask(behind, Consensus.INSTALL, new Install(List.of(missed)));
        pool.at(behind).node().replicas().noteNamed(STRAY, 1);
        pool.clock.runFor(30 * SECOND);

        status();
        pool.clock.runFor(3 * SECOND);

        assertThat(status().repair().cellsShort()).isZero();
    }

    @Test
    void statusAdvisesNoVouchForALeftover() {
        Location shard = Objects.requireNonNull(
                pool.at(pool.id(0)).node().roster().view().shard(Shards.keyOf("v0") % 4));
        List<Integer> members = pool.running.keySet().stream()
                .filter(node -> node != pool.id(0) && !shard.nodes().contains(node))
                .limit(Seat.PER_CELL)
                .toList();
        Install stray = seat(members, "v0");
        members.forEach(node -> pool.ask(node, Consensus.INSTALL, stray));
        pool.change(new RosterChange().stopRepair(true));
        members.subList(0, 3).forEach(pool::kill);
        pool.losePowerOutOfTouch(members.subList(3, 4));
        pool.start(members.get(3));
        pool.clock.runFor(SECOND / 4);

        assertThat(status().cells().withoutQuorum()).isZero();
    }

    @Test
    void aCellThatIsNeverClaimedStopsCountingThoughNoHintComes() {
        List<Integer> members =
                IntStream.range(0, Seat.PER_CELL).mapToObj(pool::id).toList();
        pool.at(members.get(0)).node().indexNames();
        Install stray = seat(members, "interrupted");
        members.forEach(node -> pool.ask(node, Consensus.INSTALL, stray));
        pool.clock.runFor(10 * SECOND);
        assertThat(pool.census().cellsWith(7))
                .as("while its creator may only be slow")
                .isEqualTo(pool.cells() + 1);

        pool.within(20 * SECOND, () -> pool.census().cellsWith(7) == pool.cells());

        var late = new Amendment.Claim("interrupted", 0, 1, pool.newest(STRAY).location());
        CatalogReply<Entries> reply = pool.await(done ->
                pool.at(pool.id(8)).node().catalog().client().claim(List.of(late), Priority.CLIENT, SECOND, done));
        assertThat(Objects.requireNonNull(reply.answer()).first().location()).isNull();
        pool.kill(members.get(1));
        pool.becomesWholeWithin(10 * SECOND);
        assertThat(pool.newest(STRAY).generation()).as("swaps of the leftover").isZero();
    }

    @Test
    void aLeftoverIsDroppedThoughASwapOfItWasUnderWay() {
        List<Integer> members = leaveARowWithTheFirstMember("deleted").subList(0, 1);
        pool.client.tell(members, Abandonment.METHOD, Priority.BACKGROUND, new Abandonment(STRAY));
        pool.clock.runFor(SECOND);

        CellState before = pool.newest(STRAY);
        var swap = new Action.Reseat(new Membership(1, before.membership().seats()));
        CellState after = new Batch(List.of(new Command(Command.ANONYMOUS, 0, swap))).applyTo(before);
        pool.ask(members.get(0), Consensus.INSTALL, new Install(List.of(after)));

        pool.within(120 * SECOND, () -> pool.holders(STRAY) == 0);
    }

    /** Nobody moves a leftover, so the node has to prove again that its row is of no use. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainEndsThoughALateSwapTouchesALeftover(boolean decided) {
        int node = leaveARowWithTheFirstMember("deleted").get(0);
        Repair repair = pool.at(node).node().repair();
        pool.client.tell(List.of(node), Abandonment.METHOD, Priority.BACKGROUND, new Abandonment(STRAY));
        pool.change(new RosterChange().setRole("n0", NodeRole.DRAINING));
        pool.clock.runFor(15 * SECOND);
        assertThat(repair.census().seats()).isZero();

        CellState before = pool.newest(STRAY);
        if (decided) {
            var swap = new Action.Reseat(new Membership(1, before.membership().seats()));
            CellState after = new Batch(List.of(new Command(Command.ANONYMOUS, 0, swap))).applyTo(before);
            pool.ask(node, Consensus.INSTALL, new Install(List.of(after)));
        } else {
            pool.offer(node, new Offer(List.of(), List.of(before)));
        }
        pool.within(5 * SECOND, () -> repair.census().seats() == 0);
    }

    /** As after the catalog was rebuilt from the nodes' rows. */
    @Test
    void aCellThatIsNamedAfterAllIsMended() {
        List<Integer> members = pool.members(0);
        members.forEach(node -> pool.at(node)
                .node()
                .replicas()
                .leftovers()
                .add(pool.routes.get(0).cell(), true));
        pool.kill(members.get(0));

        pool.within(5 * SECOND, pool::whole);
    }

    private StatusReport status() {
        Node asker = pool.at(pool.id(0)).node();
        Sighting sighting = pool.await(done -> asker.inspection().inspector().survey(List.of(), done));
        return StatusReport.of(null, Roll.of(asker.roster().view()), sighting, List.of(), 0);
    }

    private boolean isReady(int node) {
        return pool.<Boolean>await(
                done -> pool.at(node).node().comeback().check(missing -> done.accept(missing == null)));
    }

    private List<Integer> leaveARowWithTheFirstMember(String name) {
        List<Integer> members =
                IntStream.range(0, Seat.PER_CELL).mapToObj(pool::id).toList();
        pool.ask(members.get(0), Consensus.INSTALL, seat(members, name));
        members.subList(1, 7).forEach(node -> pool.at(node).node().replicas().drop(STRAY));
        return members;
    }

    private Install seat(List<Integer> members, String name) {
        List<Seat> seats = members.stream()
                .map(node -> pool.offer(node, new Offer(List.of(STRAY), List.of())))
                .toList();
        return new Install(List.of(CellState.first(STRAY, seats, name, new VolumeRecord(1, "s0", "s3"))));
    }

    @Test
    void theCellsThatLoseARaceForANameAreNotCounted() {
        raceForAName();
        assertThat(pool.census().cellsWith(7)).isEqualTo(pool.cells() + 1);
    }

    @Test
    void norAreTheyAfterARestart() {
        raceForAName();
        for (int node : List.copyOf(pool.running.keySet())) {
            pool.kill(node);
            pool.start(node);
            pool.at(node).node().indexNames();
            pool.clock.runFor(SECOND / 2);
        }
        pool.clock.runFor(5 * SECOND);

        assertThat(pool.census().cellsWith(7)).isEqualTo(pool.cells() + 1);
        pool.clock.runFor(35 * SECOND);
        assertThat(pool.census().cellsWith(7)).isEqualTo(pool.cells() + 1);
    }

    private void raceForAName() {
        var ended = new ArrayList<Creation.Status>();
        for (int i = 0; i < 20; i++) {
            new Creator(pool.client, pool.at(pool.id(0)).node().roster().view())
                    .create(new NewVolume("raced", "s0", "s3"), creation -> ended.add(creation.status()));
        }
        pool.clock.runFor(2 * SECOND);
        assertThat(ended).hasSize(20).containsOnlyOnce(Creation.Status.CREATED);
    }

    @Test
    void aFalseHintTakesNoCellOutOfTheCount() {
        var hint = new Abandonment(pool.routes.get(0).cell());
        pool.client.tell(pool.members(0), Abandonment.METHOD, Priority.BACKGROUND, hint);
        pool.clock.runFor(2 * SECOND);
        pool.becomesWholeWithin(0);
    }

    @Test
    void aCellInUseStaysCounted() {
        pool.members(0).subList(0, 4).forEach(pool::kill);
        pool.clock.runFor(90 * SECOND);
        assertThat(pool.census().cellsWith(3)).isOne();
    }
}
