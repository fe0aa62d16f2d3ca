package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.testing.Medium;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Repair runs, and swaps only the seats of anchored cells that are truly lost. */
@Medium
class NoRenewalTest extends DiskStories {
    private static final int VOLUMES = 30;

    /** Far longer than the renewal of cells that are not anchored waits. */
    private static final long LONG_NS = 300 * SECOND;

    @BeforeEach
    void begin() {
        pool = new Pool(1, 10, 10, 1, VOLUMES);
        pool.clock.runFor(5 * SECOND); // The shards are anchored in the background.
        IntStream.range(0, VOLUMES).forEach(this::write);
    }

    @Test
    void noSwapFollowsAPowerCutOfAllNodes() {
        List<Long> before = pool.generations();
        all().forEach(pool::losePower);
        all().forEach(pool::start);

        pool.becomesWholeWithin(20 * SECOND);
        pool.clock.runFor(LONG_NS);

        assertThat(pool.generations()).isEqualTo(before);
        IntStream.range(0, VOLUMES).forEach(this::assertWritten);
    }

    @Test
    void norAWipeOfEachNodeInTurn() {
        List<Long> before = pool.generations();
        for (int node : all()) {
            pool.kill(node);
            pool.startEmpty(node);
            pool.becomesWholeWithin(10 * SECOND);
        }
        pool.clock.runFor(LONG_NS);

        assertThat(pool.generations()).isEqualTo(before);
        IntStream.range(0, VOLUMES).forEach(this::assertWritten);
    }

    @Test
    void norAWipeAmidAPowerCutThatLeavesItsCellsNoSlack() {
        pool = new Pool(1, 7, 7, 1, VOLUMES); // With no spare, a swap could only renew a seat.
        pool.clock.runFor(5 * SECOND);
        List<Long> before = pool.generations();
        List<Integer> struck = all().subList(0, 4);
        struck.forEach(pool::losePower);
        pool.startEmpty(struck.get(0));
        for (int node : struck.subList(1, 4)) {
            pool.clock.runFor(3 * SECOND);
            pool.start(node);
        }

        pool.becomesWholeWithin(20 * SECOND);
        assertThat(pool.generations()).isEqualTo(before);
    }

    @Test
    void norARebootOnceAnUpgradeHasAnchoredTheIdleCells() {
        pool = Pool.unanchored(1, 10, 10, VOLUMES);
        List<Long> before = pool.generations();
        pool.change(new RosterChange().raiseProtocol(Protocol.V7));
        pool.within(
                20 * SECOND,
                () -> pool.routes.stream()
                        .allMatch(route -> pool.newest(route.cell()).isAnchored()));
        all().forEach(pool::losePower);
        all().forEach(pool::start);

        pool.clock.runFor(LONG_NS);

        assertThat(pool.generations()).isEqualTo(before);
    }

    @Test
    void norARefillWhoseEndTheMembersNeverHearOf() {
        List<Long> before = pool.generations();
        pool.network.cutMethod(MethodCode.REFILL_NEWS.code);
        pool.kill(pool.id(0));
        pool.startEmpty(pool.id(0));

        pool.within(10 * SECOND, pool::whole);
        pool.clock.runFor(LONG_NS);

        assertThat(pool.generations()).isEqualTo(before);
        assertThat(pool.census().cellsWith(7)).isEqualTo(pool.cells());
    }

    @Test
    void aDeadMembersSwapKeepsTheSeatsThatCameBack() {
        List<Integer> members = pool.members(0);
        List<Seat> before = seats();
        for (int node : members.subList(0, 3)) {
            pool.kill(node);
            pool.startEmpty(node);
            pool.becomesWholeWithin(10 * SECOND);
        }
        pool.clock.runFor(2 * SECOND); // A disk that no witness has heard yet stays a suspect, and is renewed.
        members.subList(2, 6).forEach(pool::losePower);
        members.subList(2, 6).forEach(pool::start);
        pool.becomesWholeWithin(20 * SECOND);

        pool.kill(members.get(6));
        pool.becomesWholeWithin(120 * SECOND);

        assertThat(seats()).containsAll(before.subList(0, 6)).doesNotContain(before.get(6));
        IntStream.range(0, VOLUMES).forEach(this::assertWritten);
    }

    private List<Seat> seats() {
        return pool.newest(pool.routes.get(0).cell()).membership().seats();
    }
}
