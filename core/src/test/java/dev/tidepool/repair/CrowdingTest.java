package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Repair by many nodes at once, on cores that it can fill. */
class CrowdingTest {
    @Test
    void aRebootedZoneIsNotSwampedAndItsWeakestCellsAreNotLast() {
        var crowd = new CrowdedPool(1, 96, 8_000);
        CrowdedPool.Course course = crowd.rebootAZone(40 * SECOND);
        assertThat(course.ended()).isTrue();
        assertThat(course.waitNs(90)).isLessThan(250 * MS);
        Census whenNearlyDone = course.censuses().get(course.lastStepWithoutMajority(80));
        assertThat(whenNearlyDone.cellsWithAtMost(6)).isGreaterThan(240);
    }

    @Test
    void renewalEndsThoughManyCellsNeedTheVoteOfOneSlowMachine() {
        var crowd = new CrowdedPool(1, 96, 5_000);
        crowd.slowOneCore(4);
        assertThat(crowd.rebootAZone(120 * SECOND).ended()).isTrue();
    }

    @Test
    void manyDriversLeaveASlowMachineEnoughRoomToServeThem() {
        var crowd = new CrowdedPool(21, 144, 12_000);
        crowd.slowOneCore(4);
        assertThat(crowd.rebootAZone(110 * SECOND).ended()).isTrue();
    }

    @Test
    void aDrainLeavesTheCoresFreeMostOfTheTime() {
        CrowdedPool.Course course = new CrowdedPool(1, 96, 5_000).drainHalfAZone(40 * SECOND);
        assertThat(course.ended()).isTrue();
        assertThat(course.waitNs(90)).isLessThan(80 * MS);
    }
}
