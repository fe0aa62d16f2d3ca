package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pauses.Sign;
import dev.tidepool.testing.SimScheduler;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PausesTest {
    private static final int NODES = 2_800;

    private final SimScheduler clock = new SimScheduler();
    private final Pauses pauses = new Pauses(clock, new SplittableRandom(1));

    @ParameterizedTest
    @CsvSource({"STRAINED, 12, 250", "STRAINED, 2800, 250", "FAILED, 12, 100", "FAILED, 2800, 100"})
    void theWholeClusterSlowsToOneRateWhateverItsSize(Sign sign, int nodes, double perSecond) {
        run(10, Chore.MEND_ONE, nodes, sign);
        long tookNs = run(1_000, Chore.MEND_ONE, nodes, sign);
        assertThat(1_000.0 * nodes * SECOND / tookNs).isBetween(0.9 * perSecond, 1.1 * perSecond);
    }

    @Test
    void calmSwapsEndThePauses() {
        run(100, Chore.DRAIN, NODES, Sign.STRAINED);
        run(8, Chore.DRAIN, NODES, Sign.CALM);
        assertThat(run(100, Chore.DRAIN, NODES, Sign.CALM)).isZero();
    }

    @Test
    void swapsThatFailTogetherDoubleThePauseOnce() {
        long beganNs = clock.nowNs();
        clock.runFor(SECOND);
        for (int swap = 0; swap < 30; swap++) {
            pauses.end(Chore.MEND_ONE, Sign.FAILED, beganNs);
        }
        assertThat(run(100, Chore.MEND_ONE, NODES, Sign.CALM)).isBetween(100 * MS, SECOND);
    }

    @Test
    void newsOfADeathEndsThePausesForFailures() {
        run(10, Chore.MEND_ONE, NODES, Sign.FAILED);
        pauses.forgetFailures();
        assertThat(run(100, Chore.MEND_ONE, NODES, Sign.CALM)).isZero();
    }

    @Test
    void aSmallClusterNeverPauses() {
        var budget = new Budget(clock, () -> 0, () -> 0, () -> 0);
        budget.shareWith(32);
        assertThat(run(100, Chore.MEND_ONE, budget.crowd(), Sign.FAILED)).isZero();
    }

    @Test
    void aLullEndsThePauses() {
        run(100, Chore.MEND_ONE, NODES, Sign.FAILED);
        clock.runFor(60 * SECOND);
        assertThat(run(5, Chore.MEND_ONE, NODES, Sign.CALM)).isZero();
    }

    @Test
    void stuckCellsAndStrainedMovesHoldUpNoRepair() {
        run(10, Chore.MEND_NO_SLACK_AGAIN, NODES, Sign.FAILED);
        run(10, Chore.MEND_IN_DOUBT, NODES, Sign.FAILED);
        run(10, Chore.DRAIN, NODES, Sign.STRAINED);
        assertThat(run(100, Chore.MEND_ONE, NODES, Sign.CALM)).isZero();
    }

    @Test
    void aPauseForStrainMakesNoRoomForALesserRepair() {
        run(10, Chore.MEND_TWO, NODES, Sign.STRAINED);
        assertThat(pauses.waitNs(Chore.MEND_ONE)).isGreaterThan(500 * MS);
    }

    /** Gives the time that so many swaps take, if only the pauses take any. */
    private long run(int swaps, Chore chore, int nodes, Sign sign) {
        long startNs = clock.nowNs();
        for (int swap = 0; swap < swaps; swap++) {
            clock.runFor(pauses.waitNs(chore));
            pauses.begin(chore, nodes);
            pauses.end(chore, sign, clock.nowNs());
        }
        return clock.nowNs() - startNs;
    }
}
