package dev.tidepool.transport;

import static dev.tidepool.env.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ModerationTest {
    private final Moderation moderation = new Moderation();
    private long nowNs;

    @Test
    void aStormsTrafficIsAnsweredAtOnce() {
        assertThat(thickMs(100, 6)).isZero();
    }

    @Test
    void napsWhilePacketsComeThicklyAndNotAfter() {
        assertThat(thickMs(100, 20)).isGreaterThan(95);
        assertThat(thickMs(100, 0)).isLessThanOrEqualTo(10);
        assertThat(moderation.isThick(nowNs)).isFalse();
    }

    @Test
    void aBurstBeforeALongSleepIsForgotten() {
        thickMs(1, 500);

        assertThat(moderation.isThick(nowNs + 1_000 * MS)).isFalse();
    }

    private int thickMs(int durationMs, int packetsPerMs) {
        int thick = 0;
        for (int ms = 0; ms < durationMs; ms++) {
            moderation.heardPackets(packetsPerMs);
            nowNs += MS;
            thick += moderation.isThick(nowNs) ? 1 : 0;
        }
        return thick;
    }
}
