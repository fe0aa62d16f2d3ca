package dev.tidepool.repair.schedule;

import static dev.tidepool.env.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.health.LoadGauge;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.testing.SimScheduler;
import org.junit.jupiter.api.Test;

class PacerTest {
    @Test
    void loadSlowsNoCellThatLacksTwoMembers() {
        var clock = new SimScheduler();
        var load = new LoadGauge();
        var pacer = new Pacer(clock, load, new WaveGauge(clock));
        long lacksOneNs = pacer.pauseNs(RepairTask.MEND_ONE, 64);
        long lacksTwoNs = pacer.pauseNs(RepairTask.MEND_TWO, 64);

        for (int i = 0; i < 20; i++) {
            load.sample(20 * MS);
        }

        assertThat(pacer.pauseNs(RepairTask.MEND_ONE, 64)).isGreaterThan(100 * lacksOneNs);
        assertThat(pacer.pauseNs(RepairTask.MEND_TWO, 64)).isEqualTo(lacksTwoNs);
    }
}
