package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.repair.CrowdedPool.FAST_MESSAGE_NS;
import static dev.tidepool.repair.CrowdedPool.SLOW_MESSAGE_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Slow;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repair by many nodes at once, on cores that it could fill, beside clients. All times are simulated. */
@Slow
class CrowdingTest {
    @Test
    void clientsHardlyFeelADeadNodesRepair() {
        CrowdedPool.Course course =
                new CrowdedPool(1, 36, 10_000, 5, FAST_MESSAGE_NS).serve(900).kill(1, 0, 4 * SECOND);
        assertUnfelt(course);
    }

    @Test
    void clientsWaitOnlyMillisecondsLongerInADrain() {
        CrowdedPool.Course course =
                new CrowdedPool(1, 36, 10_000, 5, FAST_MESSAGE_NS).serve(900).drainHalfAZone(30 * SECOND);
        assertThat(course.ended()).isTrue();
        assertThat(course.busy().unanswered()).isZero();
        assertThat(course.busy().longerNs()).isLessThan(2 * course.calm().longerNs());
        KnownBug.expect(
                "drain-slows-clients",
                "the clients' wait",
                () -> assertThat(course.busy().longerNs())
                        .as("the clients' wait")
                        .isLessThan(SECOND / 100));
    }

    /** These cores can serve about 4,400 requests a second. */
    @Test
    void threeDeathsAndThreeMoreAtHalfLoadTipNothingOver() {
        CrowdedPool crowd = new CrowdedPool(1, 48, 8_000, 4, 4 * FAST_MESSAGE_NS).serve(2_200);
        for (int times = 0; times < 2; times++) {
            CrowdedPool.Course course = crowd.kill(3, 3 * SECOND, 15 * SECOND);
            assertThat(course.ended()).isTrue();
            assertThat(course.busy().unanswered()).isZero();
            assertThat(course.takenForDead()).isZero();
        }
    }

    /** A quarter of the requests are promotes, which makes a storm that never ends. */
    @Test
    void aDeadNodesFiveThousandSeatsAreReplacedInAStormOnBusyCores() {
        CrowdedPool crowd = new CrowdedPool(1, 18, 13_000, 3, 190_000).serve(1_600);
        CrowdedPool.Course course = crowd.kill(1, 0, 10 * SECOND);
        assertThat(course.ended()).isTrue();
        assertThat(crowd.pool.census().swapped()).isGreaterThan(5_000);
        assertThat(course.busy().unanswered()).isZero();
        assertThat(course.busy().longerNs()).isLessThan(8 * course.calm().longerNs());
    }

    @Test
    void theRepairOfTwoDeathsInAStormLeavesBusyCoresToClients() {
        CrowdedPool crowd = new CrowdedPool(1, 18, 20_000, 3, 190_000).serve(1_600);
        CrowdedPool.Course course = crowd.kill(2, 0, 15 * SECOND);
        assertThat(crowd.pool.census().swapped()).isGreaterThan(2_000);
        assertThat(course.busy().unanswered()).isZero();
        assertThat(course.busy().longerNs()).isLessThan(SECOND / 4);
        assertThat(course.busy().longerNs()).isLessThan(8 * course.calm().longerNs());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noCellIsLostToDeathsFourSecondsApartOnBusyCores(long seed) {
        assertThat(cellsLostToFiveDeaths(seed, FAST_MESSAGE_NS)).isZero();
        assertThat(cellsLostToFiveDeaths(seed, 4 * SLOW_MESSAGE_NS)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 6})
    void andThereIsTimeToSpare(long seed) {
        assertThat(cellsLostToFiveDeaths(seed, 4 * SLOW_MESSAGE_NS, 33 * SECOND / 10))
                .isZero();
    }

    @Test
    void butNotOnEverySeed() {
        long lost = cellsLostToFiveDeaths(4, 4 * SLOW_MESSAGE_NS, 33 * SECOND / 10);
        assertThat(lost).as("the ceiling").isLessThan(30);
        KnownBug.expect(
                "deaths-outrun-busy-cores",
                "cells lost",
                () -> assertThat(lost).as("cells lost").isZero());
    }

    @Test
    void clientsAreAnsweredMeanwhile() {
        CrowdedPool crowd = new CrowdedPool(1, 24, 4_000, 4, 4 * SLOW_MESSAGE_NS).serve(50);
        int unanswered = crowd.kill(5, 4 * SECOND, 10 * SECOND).busy().unanswered();
        KnownBug.expect(
                "repair-on-full-cores-starves-clients",
                "unanswered",
                () -> assertThat(unanswered).as("unanswered").isZero());
    }

    /** It then takes as long to find a death as for the next to come. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void norToDeathsThatLeaveEachQuorumLittleOverTwoSeconds(long seed) {
        long lost = cellsLostToFiveDeaths(seed, 4 * SLOW_MESSAGE_NS, 5 * SECOND / 2);
        assertThat(lost).as("a tenth of the cells").isLessThan(400);
        KnownBug.expect(
                "deaths-outrun-busy-cores",
                "cells lost",
                () -> assertThat(lost).as("cells lost").isZero());
    }

    @Test
    void noCellWaitsForAMachineThatIsSixTimesSlower() {
        CrowdedPool crowd = new CrowdedPool(1, 48, 8_000, 4, 2 * FAST_MESSAGE_NS)
                .slowOneCore(6)
                .serve(300);
        CrowdedPool.Course course = crowd.kill(1, 0, 5 * SECOND);
        assertThat(course.ended()).isTrue();
        assertThat(course.takenForDead()).isZero();
    }

    @Test
    void aRebootedZoneIsNotSwampedAndItsWeakestCellsAreNotLast() {
        CrowdedPool.Course course = new CrowdedPool(1, 96, 8_000, 4, SLOW_MESSAGE_NS).rebootAZone(200, 40 * SECOND);
        assertThat(course.ended()).isTrue();
        assertThat(course.takenForDead()).isZero();
        assertThat(course.busy().unanswered()).isZero();
        assertThat(course.busy().longerNs()).as("two round trips of 250 ms").isLessThan(SECOND / 2);
        Census whenNearlyDone = course.censuses().get(course.lastStepWithoutMajority(80));
        assertThat(whenNearlyDone.cellsWithAtMost(6)).isGreaterThan(240);
    }

    @Test
    void renewalEndsThoughManyCellsNeedTheVoteOfOneSlowMachine() {
        CrowdedPool crowd = new CrowdedPool(21, 144, 12_000, 4, SLOW_MESSAGE_NS).slowOneCore(4);
        CrowdedPool.Course course = crowd.rebootAZone(110 * SECOND);
        assertThat(course.ended()).isTrue();
        assertThat(course.takenForDead()).as("twice the slow machine's nodes").isLessThanOrEqualTo(8);
        KnownBug.expect(
                "slow-machine-stalls-renewal",
                "taken for dead",
                () -> assertThat(course.takenForDead()).as("taken for dead").isZero());
    }

    @Test
    void aZoneIsRenewedWithThirtyNodesToACore() {
        CrowdedPool.Course course = new CrowdedPool(1, 120, 4_000, 30, FAST_MESSAGE_NS).rebootAZone(20 * SECOND);
        assertThat(course.ended()).isTrue();
        assertThat(course.takenForDead()).isZero();
    }

    private static long cellsLostToFiveDeaths(long seed, long messageNs) {
        return cellsLostToFiveDeaths(seed, messageNs, 4 * SECOND);
    }

    private static long cellsLostToFiveDeaths(long seed, long messageNs, long apartNs) {
        CrowdedPool crowd = new CrowdedPool(seed, 24, 4_000, 4, messageNs).serve(50);
        crowd.kill(5, apartNs, SECOND);
        return IntStream.range(0, crowd.pool.routes.size())
                .filter(volume -> crowd.pool.members(volume).stream()
                                .filter(crowd.pool.running::containsKey)
                                .count()
                        < Seat.MAJORITY)
                .count();
    }

    private static void assertUnfelt(CrowdedPool.Course course) {
        assertThat(course.ended()).isTrue();
        assertThat(course.busy().unanswered()).isZero();
        assertThat(course.busy().promoteNs()).isLessThan(2 * course.calm().promoteNs());
        assertThat(course.busy().otherNs()).isLessThan(2 * course.calm().otherNs());
    }
}
