package dev.tidepool.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.WaveGauge;
import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class YoungCollectionsTest {
    private static final long MIB = 1 << 20;

    private final Clock clock = new Clock();
    private final WaveGauge waves = new WaveGauge(clock);
    private final List<Long> filledMiB = new ArrayList<>();
    private long usedMiB;
    private final YoungCollections collections = new YoungCollections(
            clock,
            waves,
            () -> new MemoryUsage(0, usedMiB * MIB, 150 * MIB, 150 * MIB),
            bytes -> filledMiB.add(bytes / MIB));

    @Test
    void aCollectionIsBroughtOnOnceTheUsualShareIsUsed() {
        usedMiB = 20;
        collections.watch();
        assertThat(filledMiB).isEmpty();

        usedMiB = 30;
        clock.runNext();
        assertThat(filledMiB).containsExactly(120L);
    }

    @Test
    void aWaveMayUseTheRoomAndItsGarbageGoesBeforeTheNext() {
        usedMiB = 100;
        for (int i = 0; i < 100; i++) {
            waves.heardFailover();
        }
        collections.watch();
        assertThat(filledMiB).isEmpty();

        clock.runNext();
        assertThat(filledMiB).containsExactly(50L);
        assertThat(clock.nowNs).isLessThan(Scheduler.SECOND / 2);
    }

    private static final class Clock implements Scheduler {
        long nowNs;
        private long dueNs;
        private Runnable next = () -> {};

        void runNext() {
            nowNs = dueNs;
            next.run();
        }

        @Override
        public long nowNs() {
            return nowNs;
        }

        @Override
        public Timer after(long delayNs, Runnable task) {
            dueNs = nowNs + delayNs;
            next = task;
            return () -> {};
        }

        @Override
        public void soon(Runnable task) {
            throw new UnsupportedOperationException();
        }
    }
}
