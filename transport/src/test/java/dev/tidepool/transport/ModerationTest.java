package dev.tidepool.transport;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.transport.TransportTimes.NAP_NS;
import static dev.tidepool.transport.TransportTimes.WAVE_NAP_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModerationTest {
    private long nowNs;
    private long waitedNs;
    private boolean inWave = true;
    private final Moderation moderation = new Moderation(() -> waitedNs);

    ModerationTest() {
        moderation.isInWave = () -> inWave;
    }

    @Test
    void aStormsTrafficIsAnsweredAtOnce() {
        assertThat(naps(100, 6, 0)).isEmpty();
    }

    @Test
    void napsWhilePacketsComeThicklyAndNotAfter() {
        assertThat(naps(100, 20, 0)).hasSizeGreaterThan(95).containsOnly(NAP_NS);
        assertThat(naps(100, 0, 0)).hasSizeLessThanOrEqualTo(10);
        assertThat(moderation.napNs(nowNs)).isZero();
    }

    @Test
    void aBurstBeforeALongSleepIsForgotten() {
        naps(1, 500, 0);

        assertThat(moderation.napNs(nowNs + 1_000 * MS)).isZero();
    }

    @Test
    void aWaveOnAFullMachineIsServedInLargeTurnsUntilCoresAreFree() {
        naps(20, 6, 50);

        assertThat(naps(100, 6, 15)).hasSize(100).containsOnly(WAVE_NAP_NS);
        assertThat(moderation.spacingNs(nowNs)).isEqualTo(WAVE_NAP_NS);
        assertThat(naps(300, 6, 0)).hasSizeLessThanOrEqualTo(160);
        assertThat(moderation.spacingNs(nowNs)).isZero();
    }

    @Test
    void aThickWaveThatMeetsBusyCoresIsServedInLargeTurnsToItsEnd() {
        naps(20, 10, 10);

        assertThat(naps(200, 4, 0)).hasSize(200).containsOnly(WAVE_NAP_NS);
        naps(20, 1, 0);
        assertThat(moderation.spacingNs(nowNs)).isZero();
    }

    @Test
    void aNapGathersNoMoreThanASmallSocketHolds() {
        naps(20, 64, 50);

        assertThat(naps(100, 64, 50)).containsOnly(2 * MS);
        assertThat(moderation.spacingNs(nowNs)).as("the gap between syncs").isEqualTo(WAVE_NAP_NS);
    }

    @Test
    void oneTimeSliceOfANeighbourIsNoFullMachine() {
        assertThat(naps(3, 6, 100)).isEmpty();
        assertThat(naps(100, 6, 20)).isEmpty();
    }

    @Test
    void fewPacketsAreAnsweredAtOnceOnAFullMachineToo() {
        assertThat(naps(100, 1, 50)).isEmpty();
    }

    @Test
    void callersThatWaitForEachAnswerAreNotSlowedOutsideAWave() {
        inWave = false;

        assertThat(naps(100, 6, 50)).isEmpty();
    }

    /** The naps that it calls for, when asked after each millisecond. */
    private List<Long> naps(int durationMs, int packetsPerMs, int waitingPercent) {
        var naps = new ArrayList<Long>();
        for (int ms = 0; ms < durationMs; ms++) {
            moderation.heardPackets(packetsPerMs);
            nowNs += MS;
            waitedNs += MS * waitingPercent / 100;
            naps.add(moderation.napNs(nowNs));
        }
        naps.removeIf(napNs -> napNs == 0);
        return naps;
    }
}
