package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.health.Pacer.Rank;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.testing.SimScheduler;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each rank always has a group of 64 cells waiting, and would start 640 cells a second on a calm node. */
class PacerRanksTest {
    private static final int GROUP = 64;
    private static final int RATE = 640;

    private final SimScheduler clock = new SimScheduler();
    private final LoadGauge load = new LoadGauge();
    private final WaveGauge waves = new WaveGauge(clock);
    private final Pacer pacer = new Pacer(clock, new SplittableRandom(1), load, waves);
    private final Map<Rank, Integer> started = new EnumMap<>(Rank.class);

    PacerRanksTest() {
        for (Rank rank : Rank.values()) {
            keepAdding(rank);
        }
    }

    @Test
    void aCalmNodeKeepsTheRate() {
        runFor(5);
        assertThat(started.values())
                .hasSize(Rank.values().length)
                .allMatch(cells -> Math.abs(cells - 5 * RATE) <= GROUP);
    }

    @Test
    void loadSlowsLesserWorkMoreAndCellsAtRiskNotAtAll() {
        keep(() -> load.sample(8 * MS));
        runFor(1);
        runFor(10);
        assertThat(cells(Rank.LITTLE_SLACK)).isGreaterThan(9 * RATE);
        assertThat(cells(Rank.MEND)).isBetween(2 * RATE, 4 * RATE);
        assertThat(cells(Rank.DRAIN)).isBetween(256, 384);
        assertThat(cells(Rank.CHORE)).isLessThan(128);
    }

    @Test
    void soDoLateAnswersOnACalmLoop() {
        keep(() -> pacer.answeredAfter(300 * MS));
        runFor(1);
        runFor(10);
        assertThat(cells(Rank.MEND)).isBetween(2 * RATE, 4 * RATE);
    }

    @Test
    void aStormHoldsDrainsAndChoresButNotForEver() {
        keep(() -> {
            for (int i = 0; i < 50; i++) {
                waves.heardFailover();
            }
        });
        runFor(8);
        assertThat(cells(Rank.NO_SLACK)).isGreaterThanOrEqualTo(8 * RATE - GROUP);
        assertThat(cells(Rank.MEND)).isBetween(6 * RATE, 8 * RATE - 4 * GROUP);
        assertThat(cells(Rank.DRAIN) + cells(Rank.CHORE)).isZero();

        runFor(5);
        assertThat(cells(Rank.DRAIN)).isGreaterThan(4 * RATE);
        assertThat(cells(Rank.CHORE)).isZero();
        runFor(60);
        assertThat(cells(Rank.CHORE)).isPositive();
    }

    @Test
    void mendingHoldsLesserWorkAndOnFullCoresLesserMendingToo() {
        keep(() -> pacer.saw(Rank.LITTLE_SLACK));
        runFor(5);
        assertThat(cells(Rank.MEND)).isGreaterThan(4 * RATE);
        assertThat(cells(Rank.DRAIN) + cells(Rank.CHORE)).isZero();

        keep(() -> load.sample(50 * MS));
        runFor(1);
        runFor(5);
        assertThat(cells(Rank.LITTLE_SLACK)).isGreaterThan(4 * RATE);
        assertThat(cells(Rank.MEND)).isZero();
    }

    private void keepAdding(Rank rank) {
        pacer.add(rank, GROUP, RATE, () -> {
            started.merge(rank, GROUP, Integer::sum);
            keepAdding(rank);
        });
    }

    private void keep(Runnable task) {
        task.run();
        clock.after(MS, () -> keep(task));
    }

    private void runFor(int seconds) {
        started.clear();
        clock.runFor(seconds * SECOND);
    }

    private int cells(Rank rank) {
        return started.getOrDefault(rank, 0);
    }
}
