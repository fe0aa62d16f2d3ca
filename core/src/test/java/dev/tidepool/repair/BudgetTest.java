package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.testing.SimScheduler;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class BudgetTest {
    private final SimScheduler clock = new SimScheduler();
    private long seats = 5_000;
    private long backlog = 500;
    private long restNs;
    private final Budget budget = new Budget(clock, () -> seats, () -> backlog, () -> restNs);

    @Test
    void aSmallRepairIsSpreadOverSixSecondsOfAStorm() {
        budget.shareWith(10);
        startedInASecond(Chore.MEND_ONE, budget::sawFailover);
        assertThat(startedInASecond(Chore.MEND_ONE, budget::sawFailover)).isBetween(78, 88);
        assertThat(startedInASecond(Chore.FOLLOW, budget::sawFailover)).isZero();
    }

    @Test
    void aLargeRepairWaitsOutAStormForTwelveSecondsAndThenTrickles() {
        seats = 100_000;
        backlog = 10_000;
        budget.shareWith(10);
        startedInASecond(Chore.MEND_ONE, budget::sawFailover);
        for (int second = 1; second < 12; second++) {
            assertThat(startedInASecond(Chore.MEND_ONE, budget::sawFailover)).isZero();
        }
        startedInASecond(Chore.MEND_ONE, budget::sawFailover);
        assertThat(startedInASecond(Chore.MEND_ONE, budget::sawFailover)).isBetween(190, 210);
    }

    @Test
    void aLightStormSlowsALargeRepairOnlyToWhatItsAimNeeds() {
        seats = 105_000;
        backlog = 16_000;
        budget.shareWith(10);
        startedInASecond(Chore.MEND_ONE, this::failoverEveryTwoMs);
        assertThat(startedInASecond(Chore.MEND_ONE, this::failoverEveryTwoMs)).isBetween(950, 1_050);
        assertThat(startedInASecond(Chore.FOLLOW, this::failoverEveryTwoMs)).isZero();
    }

    @Test
    void aSmallStormIsHeavyIfItIsOneRacks() {
        seats = 100_000;
        budget.shareWith(10);
        IntFunction<Runnable> fromRacks = racks -> () -> {
            long ms = clock.nowNs() / MS;
            if (ms % 20 == 0) {
                budget.sawPromote(new Site("z", "r" + ms / 100 % racks));
            }
        };
        startedInASecond(Chore.MEND_ONE, fromRacks.apply(3));
        assertThat(startedInASecond(Chore.MEND_ONE, fromRacks.apply(3))).isPositive();
        startedInASecond(Chore.MEND_ONE, fromRacks.apply(1));
        assertThat(startedInASecond(Chore.MEND_ONE, fromRacks.apply(1))).isZero();
    }

    @Test
    void promotesThatNeverStopHoldADrainForOnlyThirtySeconds() {
        Runnable oneRack = () -> budget.sawPromote(new Site("z", "r"));
        startedInASecond(Chore.DRAIN, oneRack);
        for (int second = 1; second < 29; second++) {
            assertThat(startedInASecond(Chore.DRAIN, oneRack)).isZero();
        }
        for (int second = 29; second < 35; second++) {
            startedInASecond(Chore.DRAIN, oneRack);
        }
        assertThat(startedInASecond(Chore.DRAIN, oneRack)).isBetween(950, 1_050);

        clock.runFor(2 * SECOND);
        startedInASecond(Chore.DRAIN, oneRack);
        assertThat(startedInASecond(Chore.DRAIN, oneRack)).as("in a new storm").isZero();
    }

    @Test
    void aHeavyStormStaysHeavyUntilItEnds() {
        seats = 100_000;
        budget.shareWith(10);
        startedInASecond(Chore.MEND_ONE, budget::sawFailover);
        for (int second = 0; second < 3; second++) {
            assertThat(startedInASecond(Chore.MEND_ONE, this::failoverEveryTwoMs))
                    .isZero();
        }
        clock.runFor(2 * SECOND);
        startedInASecond(Chore.MEND_ONE, this::failoverEveryTwoMs);
        assertThat(startedInASecond(Chore.MEND_ONE, this::failoverEveryTwoMs)).isPositive();
    }

    @Test
    void cellsWithNoSlackNeverWait() {
        seats = 100_000;
        budget.shareWith(10);
        startedInASecond(Chore.MEND_NO_SLACK, budget::sawFailover);
        assertThat(startedInASecond(Chore.MEND_NO_SLACK, budget::sawFailover)).isBetween(380, 420);
        assertThat(startedInASecond(Chore.MEND_NO_SLACK_AGAIN, budget::sawFailover))
                .isBetween(380, 420);
    }

    @Test
    void afterAHeavyStormRepairGathersSpeedUpToTheNodesShare() {
        budget.shareWith(100);
        startedInASecond(Chore.MEND_ONE, this::failoverEveryTwoMs);
        assertThat(startedInASecond(Chore.MEND_ONE, this::failoverEveryTwoMs)).isZero();
        clock.runFor(SECOND);
        assertThat(startedInASecond(Chore.MEND_ONE, () -> {})).isBetween(20, 60);
        clock.runFor(3 * SECOND);
        assertThat(startedInASecond(Chore.MEND_ONE, () -> {})).isBetween(230, 250);
    }

    @Test
    void aFewFailoversDoNotSlowRepair() {
        budget.shareWith(10);
        assertThat(startedInASecond(Chore.MEND_ONE, this::failoverEveryTenMs)).isBetween(1_900, 2_100);
    }

    @Test
    void eachRefusalHalvesTheWindow() {
        swapsTake(10 * MS);
        budget.window().refused();
        assertThat(mostUnderWay(Chore.MEND_ONE)).isEqualTo(128);
        for (int refusal = 0; refusal < 10; refusal++) {
            budget.window().refused();
        }
        assertThat(mostUnderWay(Chore.MEND_ONE)).isEqualTo(4);
        swapsTake(10 * MS);
        assertThat(mostUnderWay(Chore.MEND_ONE)).isEqualTo(256);
    }

    @Test
    void slowSwapsNarrowTheWindowLeastForCellsWithNoSlack() {
        swapsTake(10 * MS);
        assertThat(mostUnderWay(Chore.MEND_ONE)).isEqualTo(256);
        swapsTake(200 * MS);
        assertThat(mostUnderWay(Chore.MEND_ONE)).isEqualTo(4);
        assertThat(mostUnderWay(Chore.DRAIN)).isEqualTo(2);
        assertThat(mostUnderWay(Chore.MEND_TWO)).isEqualTo(8);
        assertThat(mostUnderWay(Chore.MEND_NO_SLACK)).isEqualTo(32);

        for (int second = 0; second < 25; second++) {
            clock.runFor(SECOND);
            swapsTake(200 * MS);
        }
        assertThat(mostUnderWay(Chore.MEND_ONE))
                .as("once that speed is the usual")
                .isEqualTo(256);
    }

    @Test
    void slowSwapsNarrowNothingUnlessALoopIsBusy() {
        budget.window().swapTook(10 * MS, false);
        for (int swap = 0; swap < 1_000; swap++) {
            budget.window().swapTook(200 * MS, false);
        }
        assertThat(mostUnderWay(Chore.MEND_ONE)).isEqualTo(256);
        for (int swap = 0; swap < 1_000; swap++) {
            budget.window().swapTook(200 * MS, true);
        }
        assertThat(mostUnderWay(Chore.MEND_ONE)).isEqualTo(4);
    }

    @Test
    void aSwampedNodeDoesOneThingAtATime() {
        for (int tick = 0; tick < 100; tick++) {
            budget.window().timerWasLate(200 * MS);
        }
        assertThat(mostUnderWay(Chore.MEND_NO_SLACK)).isOne();
        assertThat(mostUnderWay(Chore.MEND_IN_DOUBT)).isOne();
    }

    @Test
    void aStarvedNodeDoesOneThingAtATime() {
        restNs = SECOND;
        assertThat(mostUnderWay(Chore.MEND_NO_SLACK)).isOne();
    }

    @Test
    void triesThatHangBlockNoOtherCell() {
        for (Chore hanging : List.of(Chore.MEND_IN_DOUBT, Chore.MEND_NO_SLACK_AGAIN)) {
            for (; budget.allows(hanging); clock.runFor(SECOND)) {
                budget.begin(hanging);
            }
        }
        assertThat(mostUnderWay(Chore.MEND_ONE)).isEqualTo(4);
        assertThat(budget.allows(Chore.SCRUB)).isTrue();
    }

    private void swapsTake(long tookNs) {
        for (int swap = 0; swap < 1_000; swap++) {
            budget.window().swapTook(tookNs, false);
            budget.window().timerWasLate(5 * MS);
        }
    }

    private int mostUnderWay(Chore chore) {
        int underWay = 0;
        for (; budget.allows(chore); clock.runFor(5 * MS)) {
            budget.begin(chore);
            underWay++;
        }
        for (int i = 0; i < underWay; i++) {
            budget.end(chore);
        }
        return underWay;
    }

    private void failoverEveryTwoMs() {
        if (clock.nowNs() / MS % 2 == 0) {
            budget.sawFailover();
        }
    }

    private void failoverEveryTenMs() {
        if (clock.nowNs() / MS % 10 == 0) {
            budget.sawFailover();
        }
    }

    private int startedInASecond(Chore chore, Runnable everyMs) {
        int started = 0;
        for (int ms = 0; ms < 1_000; ms++) {
            everyMs.run();
            for (; budget.allows(chore); started++) {
                budget.begin(chore);
                budget.end(chore);
            }
            clock.runFor(MS);
        }
        return started;
    }
}
