package dev.tidepool.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.WaveGauge;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FullCollectionsTest {
    private static final long MIB = 1 << 20;
    private final Member member = new Member();

    @Test
    void membersWithTheSameGarbageCollectAtDifferentTimes() {
        var collectedAtMiB = Stream.generate(Member::new)
                .limit(50)
                .map(Member::litterUntilCollected)
                .toList();

        assertThat(collectedAtMiB).allMatch(mib -> mib >= 32 && mib <= 64);
        assertThat(collectedAtMiB.stream().distinct()).hasSizeGreaterThan(8);
    }

    @Test
    void newRowsAreNoGarbageAndALargeHeapIsCollectedLessOften() {
        member.rowBytes = 400 * MIB;

        assertThat(member.litterUntilCollected()).isBetween(200, 400);
    }

    @Test
    void whatACollectionLeftDoesNotBringTheNext() {
        member.otherBytes = 500 * MIB;
        member.litterUntilCollected();

        assertThat(member.litterUntilCollected()).isBetween(32, 64);
    }

    @Test
    void aStormPutsItOffButNotForEver() {
        member.meetWave();
        member.nowNs += Scheduler.SECOND;

        assertThat(member.litterUntilCollected()).isBetween(64, 128);
    }

    @Test
    void itWaitsForTheCrestToPass() {
        member.garbageBytes = 500 * MIB;
        member.meetWave();
        member.collections.collectIfDue();
        assertThat(member.garbageBytes).isPositive();

        member.nowNs += Scheduler.SECOND;
        member.collections.collectIfDue();
        assertThat(member.garbageBytes).isZero();
    }

    private static final class Member implements FullCollections.Heap, Scheduler {
        final WaveGauge waves = new WaveGauge(this);
        final FullCollections collections = new FullCollections(this, this, waves);
        long nowNs;
        long rowBytes;
        long otherBytes;
        long garbageBytes;

        /** Returns how many MiB that took. */
        int litterUntilCollected() {
            int mib = 0;
            do {
                garbageBytes += MIB;
                collections.collectIfDue();
            } while (++mib < 1_000 && garbageBytes > 0);
            return mib;
        }

        void meetWave() {
            for (int i = 0; i < 100; i++) {
                waves.heardFailover();
            }
        }

        @Override
        public long oldBytes() {
            return rowBytes + otherBytes + garbageBytes;
        }

        @Override
        public long rowBytes() {
            return rowBytes;
        }

        @Override
        public void collect() {
            garbageBytes = 0;
        }

        @Override
        public long nowNs() {
            return nowNs;
        }

        @Override
        public Timer after(long delayNs, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void soon(Runnable task) {
            throw new UnsupportedOperationException();
        }
    }
}
