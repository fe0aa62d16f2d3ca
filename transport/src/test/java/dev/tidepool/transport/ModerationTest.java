package dev.tidepool.transport;

import static dev.tidepool.env.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ModerationTest {
    private long waitPerMsNs = MS / 25;
    private long waitedNs;
    private final Moderation moderation = new Moderation(() -> waitedNs);
    private long nowNs;

    @Test
    void aStormsTrafficIsAnsweredAtOnceWhileCoresAreFree() {
        assertThat(nappingMs(100, 6, 6)).isZero();
    }

    @Test
    void napsWhilePacketsComeThicklyAndNotAfter() {
        assertThat(nappingMs(100, 20, 0)).isGreaterThan(95);
        assertThat(moderation.napNs(0, nowNs)).isEqualTo(MS);
        assertThat(moderation.napNs(3 * MS, nowNs)).isEqualTo(MS);
        assertThat(nappingMs(100, 0, 0)).isLessThanOrEqualTo(10);
        assertThat(moderation.napNs(0, nowNs)).isZero();
    }

    @Test
    void aBurstBeforeALongSleepIsForgotten() {
        waitPerMsNs = MS / 2;
        nappingMs(20, 500, 500);

        assertThat(moderation.napNs(0, nowNs + 1_000 * MS)).isZero();
    }

    @Test
    void aWaveOnACrowdedMachineIsServedInSpacedTurnsThoughThatEndsTheWaits() {
        waitPerMsNs = MS / 2;
        nappingMs(20, 1, 1);
        assertThat(moderation.napNs(0, nowNs)).isEqualTo(4 * MS);
        assertThat(moderation.napNs(3 * MS, nowNs)).isEqualTo(MS);

        waitPerMsNs = 0;
        nappingMs(80, 1, 1);
        assertThat(moderation.napNs(0, nowNs)).isEqualTo(4 * MS);
        assertThat(nappingMs(200, 1, 1)).isLessThanOrEqualTo(80);
    }

    @Test
    void oneWaitForACoreIsSoonForgotten() {
        waitPerMsNs = 0;
        waitedNs += 2 * MS;

        assertThat(nappingMs(100, 2, 2)).isBetween(1, 30);
    }

    @Test
    void loneRequestsAreNotHeldUpOnACrowdedMachine() {
        waitPerMsNs = MS / 2;

        for (int request = 0; request < 100; request++) {
            assertThat(nappingMs(1, 1, 1) + nappingMs(2, 0, 0)).isZero();
        }
    }

    @Test
    void aClientsRepliesAreNotHeldUpOnACrowdedMachine() {
        waitPerMsNs = MS / 2;

        assertThat(nappingMs(100, 6, 0)).isZero();
    }

    private int nappingMs(int durationMs, int packetsPerMs, int requestsPerMs) {
        int napping = 0;
        for (int ms = 0; ms < durationMs; ms++) {
            moderation.heard(packetsPerMs, requestsPerMs);
            nowNs += MS;
            waitedNs += waitPerMsNs;
            napping += moderation.napNs(0, nowNs) > 0 ? 1 : 0;
        }
        return napping;
    }
}
