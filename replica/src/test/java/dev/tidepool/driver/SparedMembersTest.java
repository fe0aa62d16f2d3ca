package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Crowd.Ended;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 has died with the peer's rack, and nodes 2 and 3 are spared. All times are simulated. */
class SparedMembersTest {
    /** Sooner than any ordinary repeat. */
    private static final long PROMPTLY_NS = 40 * Scheduler.MS;

    private final Crowd crowd = new Crowd(1, 1, Crowd.sparing(cell -> List.of(2, 3)));

    @BeforeEach
    void killTheRack() {
        crowd.network.delay(Scheduler.MS / 2, Scheduler.MS / 2);
        crowd.network.isolate(node -> node == 1);
    }

    @Test
    void fourMembersServeTheSecondaryOnceAndThePrimaryTwice() {
        grant(0, new Action.Promote("west", 1));
        assertThat(requests()).containsExactly(0L, 0L, 0L, 1L, 1L, 1L, 1L);
        grant(1, new Action.Promote("east", 1));
        assertThat(requests()).containsExactly(0L, 0L, 0L, 3L, 3L, 3L, 3L);
    }

    @Test
    void theSparedStandInPromptlyForTwoMoreDeadMembers() {
        crowd.network.isolate(node -> node == 6 || node == 7);

        assertThat(grant(0, new Action.Promote("east", 1)).waitNs()).isLessThan(PROMPTLY_NS);
        assertThat(requests()).containsExactly(0L, 2L, 2L, 2L, 2L, 0L, 0L);
    }

    @Test
    void andInACalmClusterTogether() {
        crowd.network.isolate(node -> node == 6 || node == 7);

        assertThat(grant(0, new Action.Promote("west", 1)).waitNs()).isLessThan(4 * Scheduler.MS);
    }

    @Test
    void andForADiskThatHangsAfterItsPromise() {
        crowd.disks.get(6).hangSyncs();

        assertThat(grant(0, new Action.Promote("east", 1)).waitNs()).isLessThan(PROMPTLY_NS);
    }

    @Test
    void onlyOnePromoteWaitsForAFaultyMember() {
        long usualNs = promoteNs(0);
        crowd.disks.get(6).hangSyncs();
        assertThat(promoteNs(1)).isEqualTo(2 * usualNs);
        assertThat(promoteNs(2)).isEqualTo(usualNs);
        assertThat(promoteNs(3)).isEqualTo(usualNs);
    }

    @Test
    void andThatOneWaitsForNoTimeout() {
        long usualNs = promoteNs(0);
        crowd.network.isolate(node -> node == 6);
        long waitNs = promoteNs(1);
        assertThat(waitNs).isLessThan(PROMPTLY_NS);
        KnownBug.expect(
                "ask-four", "the wait", () -> assertThat(waitNs).as("the wait").isEqualTo(usualNs));
    }

    @Test
    void withNobodyLeftToSpareOnlyThoseThatPromisedSlowlyAreAskedToVote() {
        List<BusyLoop> deaf = crowd.loops.subList(5, 7);
        deaf.forEach(loop -> loop.deaf = true);
        grant(0, new Action.Promote("west", 1));
        crowd.network.delay(10 * Scheduler.MS, 10 * Scheduler.MS);

        grant(1, new Action.Promote("east", 1));

        assertThat(deaf).allMatch(loop -> loop.dropped == 2, "was sent the two first phases alone");
    }

    @Test
    void itIsCountedOnAgainInTheNextStorm() {
        crowd.loops.get(3).deaf = true;
        grant(0, new Action.Promote("west", 1));
        crowd.loops.get(3).deaf = false;
        crowd.clock.runFor(5 * Scheduler.SECOND);
        crowd.loops.forEach(loop -> loop.received = 0);
        grant(2, new Action.Promote("west", 1));
        assertThat(requests()).containsExactly(0L, 0L, 0L, 1L, 1L, 1L, 1L);
    }

    @Test
    void requestsThatWereLostAreRepeatedPromptly() {
        List<BusyLoop> deaf = List.of(crowd.loops.get(1), crowd.loops.get(2), crowd.loops.get(6));
        deaf.forEach(loop -> loop.deaf = true);
        crowd.clock.after(12 * Scheduler.MS, () -> deaf.forEach(loop -> loop.deaf = false));

        assertThat(grant(0, new Action.Promote("west", 1)).waitNs()).isLessThan(PROMPTLY_NS);
        assertThat(deaf).allMatch(loop -> loop.dropped == 1);
    }

    @Test
    void repliesThatAreAllLateBringInNobody() {
        crowd.network.delay(40 * Scheduler.MS, 50 * Scheduler.MS);

        grant(0, new Action.Promote("west", 1));
        assertThat(requests()).containsExactly(0L, 0L, 0L, 1L, 1L, 1L, 1L);
    }

    @Test
    void theSparedLearnBothDecisionsAfterAnAttach() {
        grant(0, new Action.Promote("west", 1));
        grant(0, new Action.Attach("west", 2, "north"));
        assertThat(requests()).containsExactly(0L, 2L, 2L, 5L, 5L, 5L, 5L);

        for (int node : List.of(2, 3)) {
            Replica replica = new Replicas(node, crowd.disks.get(node - 1)).read(0);
            assertThat(replica.state().record()).isEqualTo(new VolumeRecord(3, "west", "north"));
        }
    }

    @Test
    void aRivalThatReachesOnlyOneVoterIsRefused() {
        grant(0, new Action.Promote("east", 1));
        crowd.network.heal();
        crowd.network.isolate(node -> node >= 5 && node <= 7);
        var rival = new Driver(crowd.rpc(200), Crowd.sparing(cell -> List.of(3, 4)));
        var route = new Route("v", new Location(0, 0, Crowd.NODES), new VolumeRecord(1, "east", "west"));
        var outcomes = new ArrayList<Outcome>();

        rival.submit(route, Request.of(new Action.Promote("west", 1), Crowd.TIMEOUT_NS), outcomes::add);
        crowd.clock.runFor(Scheduler.SECOND);

        assertThat(((Outcome.Answered) outcomes.get(0)).result())
                .isEqualTo(new Result(Verdict.REFUSED, new VolumeRecord(2, "east", null), List.of()));
    }

    /** The cells must come in order, as each grant takes a second. */
    private long promoteNs(int cell) {
        return grant(cell, new Action.Promote("east", 1)).endNs() - cell * Scheduler.SECOND;
    }

    private Ended grant(int cell, Action action) {
        List<Ended> ended = crowd.stream(0, 0, 1, () -> 0, () -> cell, () -> action);
        crowd.clock.runFor(Scheduler.SECOND);
        assertThat(((Outcome.Answered) ended.get(0).outcome()).result().verdict())
                .isEqualTo(Verdict.OK);
        return ended.get(0);
    }

    private List<Long> requests() {
        return crowd.loops.stream().map(loop -> loop.received).toList();
    }
}
