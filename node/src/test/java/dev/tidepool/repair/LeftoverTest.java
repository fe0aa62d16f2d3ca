package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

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
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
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
        assertThat(pool.census().cellsWithAtMost(3)).isOne();
        pool.within(30 * SECOND, () -> pool.census().cellsWithAtMost(6) == 0);
        pool.becomesWholeWithin(0);

        pool.kill(pool.id(5));
        pool.becomesWholeWithin(5 * SECOND);
        pool.within(
                120 * SECOND, () -> pool.at(members.get(0)).node().replicas().get(STRAY) == null);
        pool.becomesWholeWithin(0);
    }

    @Test
    void norDoesItKeepARebootedNodeFromBeingReady() {
        int node = leaveARowWithTheFirstMember("deleted").get(0);
        pool.losePower(node);
        pool.start(node);
        pool.clock.runFor(10 * SECOND);
        boolean soon = isReady(node);
        pool.clock.runFor(50 * SECOND);

        assertThat(isReady(node)).isTrue();
        KnownBug.expect(
                "leftover-holds-up-readiness",
                "ready soon",
                () -> assertThat(soon).as("ready soon").isTrue());
    }

    private boolean isReady(int node) {
        return pool.<Boolean>await(
                done -> pool.at(node).node().comeback().check(missing -> done.accept(missing == null)));
    }

    private List<Integer> leaveARowWithTheFirstMember(String name) {
        List<Integer> members =
                IntStream.range(0, Seat.PER_CELL).mapToObj(pool::id).toList();
        List<Seat> seats = members.stream()
                .map(node -> pool.offer(node, new Offer(List.of(STRAY), List.of())))
                .toList();
        var stray = CellState.first(STRAY, seats, name, new VolumeRecord(1, "s0", "s3"));
        pool.ask(members.get(0), Consensus.INSTALL, new Install(List.of(stray)));
        members.subList(1, 7).forEach(node -> pool.at(node).node().replicas().drop(STRAY));
        return members;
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
        pool.clock.runFor(40 * SECOND);

        long counted = pool.census().cellsWith(7);
        assertThat(counted).isGreaterThan(pool.cells());
        KnownBug.expect(
                "restart-revives-abandoned-cells",
                "cells counted",
                () -> assertThat(counted).as("cells counted").isEqualTo(pool.cells() + 1));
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
