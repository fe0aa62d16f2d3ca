package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.inspect.InspectTest.status;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Route;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.testing.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A rebooted node's seat stops being suspect once it has caught up in its own cell, and no sooner. */
class SeatBySeatTest extends RejoinStories {
    @Test
    void fiveRebootedMembersCommitWhileTheirNodesStillAwaitPartnersInOtherCells() {
        rebootFiveMembers();

        assertWritten(0);
        assertThat(nodes("ABCDE")).allMatch(node -> standingOfSeat(node) == Standing.SUSPECT);
    }

    @Test
    void statusCountsTheirCellAsOneWithAQuorum() {
        rebootFiveMembers();
        assertWritten(0);

        long withoutQuorum = status(pool, node("A")).cells().withoutQuorum();

        KnownBug.expect(
                "census-goes-by-whole-nodes",
                "cells without a quorum",
                () -> assertThat(withoutQuorum).as("cells without a quorum").isLessThan(pool.cells()));
    }

    /** A and B have lost the write, and the witnesses confirm both. Its holders are slow, and the caller cannot reach them. */
    @Test
    void twoOldDisksMakeNoQuorumWhileAHoldersAnswerIsOnItsWay() {
        begin(2);
        pool.network.cut(nodes("AB")::contains, to -> to > 0);
        image(nodes("AB"));
        writeOnlyTo(nodes("ABCD"));
        nodes("CD").forEach(node -> pool.network.distance(node, 300 * MS));
        pool.network.cut(from -> from < 0, nodes("CD")::contains);
        restore(nodes("AB"), false);
        runUntilCatchingUp("AB");

        assertWritten(0);
    }

    /** A node with many rows finds its partners in slices, and awaits none of them until the last. */
    @Test
    void noSeatCountsWhileItsNodeIsStillFindingItsPartners() {
        pool = new Pool(1, 7, 7, 1, 3_000);
        stopRepair();
        name();
        pool.network.cutMethod(MethodCode.WITNESS_SYNC.code);
        pool.losePower(node("A"));
        pool.start(node("A"));
        Replicas own = replicas("A");

        assertThat(pool.clock.runUntil(
                        () -> pool.routes.stream()
                                .limit(20)
                                .map(route -> own.standing(Objects.requireNonNull(own.row(route.cell()))))
                                .anyMatch(Standing.UNWITNESSED::equals),
                        200 * MS))
                .isFalse();
        assertThat(hasDrawnItsBoot(node("A"))).isTrue();
    }

    /** B and C are wiped, and do not refill. A is far from all, and has more questions than one request takes. */
    @Test
    void theCellsThatLackTwoMembersCountFirst() {
        pool = new Pool(1, 9, 9, 1, 4_500);
        stopRepair();
        name();
        nodes("BC").forEach(pool::startEmpty);
        pool.clock.runFor(3 * SECOND);
        Map<Boolean, List<Route>> byWeakness = pool.routes.stream()
                .filter(route -> route.location().nodes().contains(node("A")))
                .collect(Collectors.partitioningBy(
                        route -> route.location().nodes().containsAll(nodes("BC"))));
        pool.network.distance(node("A"), 100 * MS);
        pool.losePower(node("A"));
        pool.start(node("A"));
        Replicas own = replicas("A");
        Predicate<Route> counts = route ->
                own.standing(Objects.requireNonNull(own.row(route.cell()))).isProven();

        assertThat(pool.clock.runUntil(() -> byWeakness.get(true).stream().allMatch(counts), 10 * SECOND))
                .isTrue();

        assertThat(byWeakness.get(false))
                .filteredOn(counts.negate())
                .hasSizeGreaterThan(byWeakness.get(false).size() / 2);
    }

    private void rebootFiveMembers() {
        pool = new Pool(1, 8, 8, 1, 40);
        stopRepair();
        name();
        write(0);
        all().forEach(pool::losePower);
        nodes("ABCDE").forEach(pool::start);
        nodes("FG").forEach(pool::startEmpty);
        runUntilCatchingUp("ABCDE");
    }

    private void runUntilCatchingUp(String names) {
        List<Integer> nodes = nodes(names);
        assertThat(pool.clock.runUntil(() -> nodes.stream().allMatch(this::hasDrawnItsBoot), 5 * SECOND))
                .isTrue();
        pool.clock.runFor(50 * MS);
    }

    private boolean hasDrawnItsBoot(int node) {
        return !pool.at(node).node().replicas().trust().boot().isNone();
    }
}
