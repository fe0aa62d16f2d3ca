package dev.tidepool.transport;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.transport.system.ThreadPriorities.AHEAD;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrecedenceTest {
    private static final int OPERATORS_NICE = 3;

    private long nowNs;
    private int nice = OPERATORS_NICE;
    private final Precedence precedence = new Precedence(() -> nice, to -> nice = to);

    @Test
    void aLoopWithNoRestInAWaveRunsAheadUntilItHasCaughtUp() {
        turns(20, true, false);
        assertThat(nice).isEqualTo(AHEAD);

        turns(5, true, true);
        assertThat(nice).isEqualTo(AHEAD);

        turns(50, true, true);
        assertThat(nice).isEqualTo(OPERATORS_NICE);
    }

    @Test
    void aFloodThatOutlastsTheWaveGetsNoPrecedence() {
        turns(20, true, false);
        turns(50, false, false);

        assertThat(nice).isEqualTo(OPERATORS_NICE);
    }

    @Test
    void aLoopThatKeepsUpGetsNone() {
        turns(100, true, true);

        assertThat(nice).isEqualTo(OPERATORS_NICE);
    }

    @Test
    void aHeadStartThatEndsInAWaveIsNotBroughtBack() {
        nice = AHEAD;
        turns(20, true, false);
        nice = 0;
        turns(50, false, true);

        assertThat(nice).isZero();
    }

    private void turns(int durationMs, boolean inWave, boolean rests) {
        for (int ms = 0; ms < durationMs; ms++) {
            nowNs += MS;
            if (rests) {
                precedence.rested(nowNs);
            }
            precedence.review(nowNs, inWave);
        }
    }
}
