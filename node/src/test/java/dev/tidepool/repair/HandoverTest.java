package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time in which a move is decided and its new members do not know it. The one volume is on s0 and s1. */
class HandoverTest {
    private final Pool pool = new Pool(1, 24, 6, 1, 1, 1, volume -> 1);
    private final CellState first = pool.newest(pool.routes.get(0).cell());

    @Test
    void aFormerMemberIsNotDrainedUntilTheNewMembersHaveTheState() {
        var move = new HalfMove(pool, first, new Action.Attach("s0", 1, "s3"));
        int leaver = move.former.stream()
                .filter(node -> !shard().nodes().contains(node))
                .findFirst()
                .orElseThrow();
        pool.change(new RosterChange()
                .setRole(Objects.requireNonNull(roster().node(leaver)).name(), NodeRole.DRAINING));
        Repair repair = pool.at(leaver).node().repair();
        pool.clock.runFor(30 * SECOND);
        assertThat(move.installed()).isZero();
        assertThat(repair.census().seats()).isOne();

        pool.network.heal();
        pool.within(15 * SECOND, () -> repair.census().seats() == 0);
        assertThat(move.installed()).isGreaterThanOrEqualTo(4);
        assertThat(pool.listed(0).generation()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveEndsSoonAfterTheCutThoughAllWhoKnewOfItRestarted(boolean ofShard) {
        var move = new HalfMove(pool, ofShard ? pool.newest(shard().cell()) : first);
        move.former.forEach(pool::kill);
        move.former.forEach(pool::start);
        pool.clock.runFor(35 * SECOND);
        assertThat(move.installed()).isZero();

        pool.network.heal();
        pool.within(12 * SECOND, () -> move.installed() == 7);
    }

    @Test
    void aClientThatHasOnlyTheNewLocationCommits() {
        var move = new HalfMove(pool, first);
        var route = new Route("v0", move.decided.location(), null);
        Request promote = Request.of(new Action.Promote("s1", 1), 2 * SECOND);

        Outcome outcome = pool.await(done -> Callers.on(pool.client).submit(route, promote, done));

        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Answered.class,
                        answer -> assertThat(answer.state().record()).isEqualTo(new VolumeRecord(2, "s1", null)));
    }

    @Test
    void aCreatorThatReachesEveryNodeIsServedWhileAShardMoves() {
        var move = new HalfMove(pool, pool.newest(shard().cell()));
        pool.clock.runFor(30 * SECOND);
        assertThat(move.installed()).isZero();

        var creator = new Creator(pool.client, roster());
        Creation creation = pool.await(done -> creator.create(new NewVolume("new", "s0", "s1"), done));

        assertThat(creation.route()).as("the new volume: %s", creation).isNotNull();
    }

    @Test
    void alsoIfTheNewMembersCannotHearOfTheMove() {
        List<Integer> former = shard().nodes();
        pool.network.cut(former::contains, to -> pool.running.containsKey(to) && !former.contains(to));
        var move = new HalfMove(pool, pool.newest(shard().cell()));
        pool.clock.runFor(30 * SECOND);
        assertThat(move.installed()).isZero();

        var creator =
                new Creator(pool.client, pool.at(former.get(0)).node().roster().view());
        Creation creation = pool.await(done -> creator.create(new NewVolume("new", "s0", "s1"), done));

        assertThat(creation.route()).as("the new volume: %s", creation).isNotNull();
    }

    @Test
    void soIsAClientThatHasNoRoster() {
        new HalfMove(pool, pool.newest(shard().cell()));
        pool.clock.runFor(30 * SECOND);
        var volumes = new Volumes(pool.client, Contacts.among(roster()::nodeIds, roster()::node, null));

        Outcome outcome = pool.await(done -> volumes.submit("v0", Request.of(new Action.Delete(), 10 * SECOND), done));

        assertThat(outcome).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void theCensusHasACellWhoseMoveIsStalled() {
        new HalfMove(pool, first);
        pool.clock.runFor(30 * SECOND);
        assertThat(pool.cells() - pool.census().cellsWithAtMost(7)).isBetween(0L, 1L);
        KnownBug.expect(
                "cell-counts-lag",
                "cells counted",
                () -> assertThat(pool.census().cellsWithAtMost(7))
                        .as("cells counted")
                        .isEqualTo(pool.cells()));
    }

    @Test
    void aListHasARecordThatOnlyFormerMembersHold() {
        new HalfMove(pool, first, new Action.Attach("s0", 1, "s3"));
        RosterView roster = roster();
        var inventory = new DirectInventory(
                pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});

        VolumePage page = pool.await(done -> inventory.list(VolumeQuery.ALL.onServer("s3"), 10 * SECOND, done));

        assertThat(page.volumes()).isEqualTo(List.of(new VolumePage.Volume("v0", new VolumeRecord(2, "s0", "s3"))));
    }

    private RosterView roster() {
        return pool.at(pool.id(0)).node().roster().view();
    }

    private Location shard() {
        return Objects.requireNonNull(roster().shard(0));
    }
}
