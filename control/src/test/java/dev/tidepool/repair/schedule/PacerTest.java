package dev.tidepool.repair.schedule;

import static dev.tidepool.env.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.health.LoadGauge;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.testing.SimScheduler;
import org.junit.jupiter.api.Test;

class PacerTest {
    private final SimScheduler clock = new SimScheduler();
    private final LoadGauge load = new LoadGauge();
    private final WaveGauge waves = new WaveGauge(clock);
    private final Pacer pacer = new Pacer(clock, load, waves, () -> 5_000);

    @Test
    void loadSlowsNoCellThatLacksTwoMembers() {
        long lacksOneNs = pacer.pauseNs(RepairTask.MEND_ONE, 64);
        long lacksTwoNs = pacer.pauseNs(RepairTask.MEND_TWO, 64);

        overload();

        assertThat(pacer.pauseNs(RepairTask.MEND_ONE, 64)).isGreaterThan(100 * lacksOneNs);
        assertThat(pacer.pauseNs(RepairTask.MEND_TWO, 64)).isEqualTo(lacksTwoNs);
    }

    @Test
    void noLoadMakesADrainCrawl() {
        overload();

        assertThat(pacer.pauseNs(RepairTask.DRAIN, 64)).isEqualTo(2_000 * MS);
        assertThat(pacer.pauseNs(RepairTask.REBALANCE, 64)).isGreaterThan(100_000 * MS);
    }

    @Test
    void onlyCellsAtRiskAreMendedAtACrest() {
        long calmNs = pacer.spreadNs(RepairTask.MEND_TWO);

        startStorm();

        assertThat(pacer.lagNs(RepairTask.MEND_ONE)).isPositive();
        assertThat(pacer.lagNs(RepairTask.MEND_TWO)).isZero();
        assertThat(pacer.spreadNs(RepairTask.MEND_TWO)).isEqualTo(calmNs);
        clock.runFor(200 * MS);
        assertThat(pacer.lagNs(RepairTask.MEND_ONE)).isZero();
    }

    @Test
    void inAStormALargeNodeIsMendedAtTheSameRateAsASmallOne() {
        var large = new Pacer(clock, load, waves, () -> 80 * 5_000);

        startStorm();

        assertThat(pacer.spreadNs(RepairTask.MEND_ONE)).isEqualTo(1_500 * MS);
        assertThat(large.spreadNs(RepairTask.MEND_ONE)).isEqualTo(80 * 1_500 * MS);
        overload();
        assertThat(pacer.spreadNs(RepairTask.MEND_ONE)).isEqualTo(4_500 * MS);
        clock.runFor(5_000 * MS);
        assertThat(large.spreadNs(RepairTask.MEND_ONE)).isEqualTo(1_250 * MS);
    }

    private void overload() {
        for (int i = 0; i < 20; i++) {
            load.sample(20 * MS);
        }
    }

    private void startStorm() {
        for (int i = 0; i < 100; i++) {
            waves.heardFailover();
        }
    }
}
