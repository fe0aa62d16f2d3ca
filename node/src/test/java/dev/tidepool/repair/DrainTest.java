package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterReader;
import dev.tidepool.rpc.Priority;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
                pool.at(pool.id(8)).node().catalog().client().amend(List.of(claim), Priority.CLIENT, SECOND, done));

        assertThat(Objects.requireNonNull(reply.answer()).first().location()).isNull();
    }

    @Test
    void aNodeThatMissedADeletionIsDrained() {
        long cell = pool.routes.get(0).cell();
        List<Integer> members = pool.members(0);
        int node = members.get(0);
        int deleter = members.get(1);
        pool.network.cut(from -> from == deleter, to -> to == node);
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

    @Test
    void aNodeThatMissedTheWholeMoveOfAShardLeavesIt() {
        Location shard = Objects.requireNonNull(
                pool.at(pool.id(0)).node().roster().view().shard(0));
        int absent = shard.nodes().get(0);
        List<Integer> others = shard.nodes().subList(1, 7);
        pool.kill(absent);
        drain(others);
        pool.within(60 * SECOND, () -> areEmpty(others));
        var removal = new RosterChange();
        others.forEach(node -> removal.setRole(nameOf(node), NodeRole.REMOVED));
        others.forEach(pool::kill);
        pool.change(removal);

        pool.start(absent);

        pool.within(45 * SECOND, () -> pool.at(absent).node().replicas().generation(shard.cell()) > 0);
        pool.becomesWholeWithin(30 * SECOND);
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
