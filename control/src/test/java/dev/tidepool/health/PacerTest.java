package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.health.Pacer.Rank;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.testing.SimScheduler;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What no load may hold up for good. */
class PacerTest {
    private static final int RATE = 1_000;

    private final SimScheduler clock = new SimScheduler();
    private final LoadGauge load = new LoadGauge();
    private final WaveGauge waves = new WaveGauge(clock);
    private final Pacer pacer = new Pacer(clock, new SplittableRandom(1), load, waves);
    private int cells;

    @Test
    void nothingSlowsCellsWithNoSlack() {
        keepWorking(Rank.NO_SLACK);

        runOverloaded(10 * SECOND, () -> {
            pacer.saw(Rank.REFILL);
            pacer.answeredAfter(SECOND);
            waves.heardFailover();
        });

        assertThat(cells).isGreaterThan(9 * RATE);
    }

    @Test
    void noLoadMakesADrainCrawl() {
        keepWorking(Rank.DRAIN);

        runOverloaded(60 * SECOND, () -> {});

        assertThat(cells).isBetween(60 * 30, 60 * RATE / 10);
    }

    @ParameterizedTest
    @EnumSource(names = {"LITTLE_SLACK", "MEND", "DRAIN", "CHORE"})
    void endlessPressingWorkStarvesNoOther(Rank rank) {
        pacer.whenFree(rank, () -> cells++);

        runOverloaded(65 * SECOND, () -> {
            pacer.saw(Rank.NO_SLACK);
            pacer.saw(Rank.REFILL);
        });

        assertThat(cells).isOne();
    }

    private void keepWorking(Rank rank) {
        pacer.add(rank, 64, RATE, () -> {
            cells += 64;
            keepWorking(rank);
        });
    }

    private void runOverloaded(long lengthNs, Runnable eachMs) {
        for (long ns = 0; ns < lengthNs; ns += MS) {
            load.sample(50 * MS);
            eachMs.run();
            clock.runFor(MS);
        }
    }
}
