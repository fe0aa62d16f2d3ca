package dev.tidepool.store;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.store.Table.REPLICAS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.testing.SimDisk;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.testing.SimStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LogStoreTest {
    private final SimScheduler time = new SimScheduler();
    private final SimStorage storage = new SimStorage(1, 1, new SplittableRandom(1));
    private final SimDisk disk = storage.disk();
    private final LogStore store = storage.open(time);
    private final List<String> ran = new ArrayList<>();

    @Test
    void oneSyncServesAWholeTurn() {
        long before = disk.syncs();
        for (int key = 0; key < 10; key++) {
            store.put(REPLICAS, key, new byte[20]);
            store.whenDurable(() -> ran.add("durable"));
        }
        time.runFor(SECOND);
        assertThat(ran).hasSize(10);
        assertThat(disk.syncs()).isEqualTo(before + 1);
    }

    @Test
    void exposingAChangeMarksItAtOnceAndCausesNoSync() {
        long before = disk.syncs();
        store.put(REPLICAS, 1, new byte[20]);
        store.expose();
        Mark.Level level = storage.mark().read();
        assertThat(level.exposed().position()).isGreaterThan(level.synced().position());
        time.runFor(50 * MS);
        assertThat(disk.syncs()).isEqualTo(before);
    }

    @Test
    void hungSyncConfirmsNothingAndShowsAsLag() {
        disk.setSyncNs(() -> 10 * SECOND);
        Mark.Level before = storage.mark().read();
        store.put(REPLICAS, 1, new byte[20]);
        store.whenDurable(() -> ran.add("durable"));
        time.runFor(5 * SECOND);
        assertThat(ran).isEmpty();
        assertThat(store.isDurable(store.position())).isFalse();
        assertThat(storage.mark().read()).isEqualTo(before);
        assertThat(store.syncLagNs()).isEqualTo(5 * SECOND);
        time.runFor(20 * SECOND);
        assertThat(ran).containsExactly("durable");
        assertThat(store.syncLagNs()).isZero();
    }

    @Test
    void changeThatNobodyWaitsForIsSyncedSoonAndThenAllIsStill() {
        Mark.Level before = storage.mark().read();
        store.put(REPLICAS, 1, new byte[20]);
        time.runFor(110 * MS);
        assertThat(storage.mark().read().synced()).isNotEqualTo(before.synced());
        time.runFor(SECOND);
        assertThat(time.idle()).isTrue();
        assertThat(disk.bytesUsed()).isLessThan(3 * SimStorage.SEGMENT_BYTES);
    }

    @Test
    void aCheckpointWaitsUntilTheDiskHasRoomForIt() {
        store.noteFreeBytes(0);
        for (int put = 0; put < 400; put++) {
            store.put(REPLICAS, put % 100, new byte[SimStorage.SEGMENT_BYTES / 2]);
            time.runFor(SECOND);
        }
        long logBytes = store.logBytes();
        assertThat(logBytes).isGreaterThan(200L * SimStorage.SEGMENT_BYTES);

        store.noteFreeBytes(Long.MAX_VALUE);
        store.remove(REPLICAS, 0);
        assertThat(time.runUntil(time::idle, 60 * SECOND)).isTrue();
        assertThat(store.logBytes()).isLessThan(logBytes / 2);
    }

    @Test
    void aVoteDoesNotWaitBehindACheckpointOnASlowDisk() {
        store.noteFreeBytes(0);
        for (int put = 0; put < 800; put++) {
            store.put(REPLICAS, put % 200, new byte[32 << 10]);
            time.runFor(10 * MS);
        }
        time.runFor(SECOND);
        long logBytes = store.logBytes();
        disk.setBytesPerSecond(1_000_000);
        store.noteFreeBytes(Long.MAX_VALUE);

        for (int vote = 0; vote < 50; vote++) {
            store.put(REPLICAS, 1_000, new byte[20]);
            store.whenDurable(() -> ran.add("durable"));
            time.runFor(500 * MS);
            assertThat(ran).hasSize(vote + 1);
        }
        assertThat(store.logBytes()).isLessThan(logBytes / 2);
    }

    @Test
    void theRowsCountTheSameAfterARestart() {
        LogStore onlyEverOneRow = new SimStorage(1, 1, new SplittableRandom(1)).open(time);
        long emptyBytes = onlyEverOneRow.heapBytes();
        onlyEverOneRow.put(REPLICAS, 1, new byte[1_000]);

        store.put(REPLICAS, 1, new byte[500]);
        store.put(REPLICAS, 1, new byte[1_000]);
        store.put(REPLICAS, 2, new byte[300]);
        store.remove(REPLICAS, 2);
        time.runFor(SECOND);
        assertThat(store.heapBytes()).isEqualTo(onlyEverOneRow.heapBytes()).isGreaterThanOrEqualTo(emptyBytes + 1_000);
        assertThat(storage.open(time).heapBytes()).isEqualTo(store.heapBytes());
    }

    @Test
    void taskRunsAtOnceIfNothingIsUnsaved() {
        store.remove(REPLICAS, 404);
        store.whenDurable(() -> ran.add("durable"));
        assertThat(ran).containsExactly("durable");
    }

    @ParameterizedTest
    @EnumSource(names = {"FULL", "WRITES_FAIL", "SYNCS_FAIL"})
    void startOnAFaultyDiskConfirmsNothingUntilItIsMended(SimDisk.Fault fault) {
        var storage = new SimStorage(1, 1, new SplittableRandom(1));
        SimScheduler.Party first = time.party();
        LogStore before = storage.open(first);
        before.put(REPLICAS, 1, new byte[20_000]);
        before.whenDurable(first::kill);
        time.runFor(SECOND);
        storage.disk().setFault(fault);

        LogStore after = storage.open(time.party());
        after.whenDurable(() -> ran.add("durable"));
        time.runFor(10 * SECOND);
        assertThat(after.fault()).startsWith("cannot ");
        assertThat(ran).isEmpty();

        storage.disk().setFault(SimDisk.Fault.NONE);
        time.runFor(SECOND);
        assertThat(ran).containsExactly("durable");
        assertThat(after.get(REPLICAS, 1)).hasSize(20_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"FULL", "WRITES_FAIL", "SYNCS_FAIL"})
    void faultConfirmsNothingAndEndsByItself(SimDisk.Fault fault) {
        disk.setFault(fault);
        store.put(REPLICAS, 1, new byte[200_000]);
        store.whenDurable(() -> ran.add("durable"));
        time.runFor(60 * SECOND);
        assertThat(ran).isEmpty();
        assertThat(store.fault()).startsWith("cannot ");
        assertThat(disk.snapshot()).as("failed tries leave no files").hasSizeLessThan(5);

        disk.setFault(SimDisk.Fault.NONE);
        time.runFor(SECOND);
        assertThat(ran).containsExactly("durable");
        assertThat(store.fault()).isNull();
        disk.losePower();
        assertThat(storage.open(time.party()).get(REPLICAS, 1)).hasSize(200_000);
    }

    @Test
    void diskThatHangsBecomesAFault() {
        disk.setSyncNs(() -> 10 * SECOND);
        var value = new byte[LogStore.MOST_VALUE_BYTES];
        for (int put = 0; put < 33; put++) {
            store.put(REPLICAS, 1, value);
        }
        assertThat(store.fault()).contains("too slow");
        assertThat(time.runUntil(() -> store.fault() == null, 30 * SECOND)).isTrue();
    }

    @Test
    void diskUseIsBoundedUnderEndlessLoadAndFallsWithTheRows() {
        int rows = 1000;
        long liveBytes = rows * (long) Tables.rowBytes(new byte[150]);
        long mostBytes = 0;
        for (int put = 0; put < 100 * rows; put++) {
            store.put(REPLICAS, put % rows, new byte[150]);
            if (put % 3 == 0) {
                store.whenDurable(() -> {});
                time.runFor(MS);
                mostBytes = Math.max(mostBytes, disk.bytesUsed());
            }
        }
        assertThat(mostBytes).isLessThan(5 * liveBytes + 25 * SimStorage.SEGMENT_BYTES);
        for (int key = 0; key < rows; key++) {
            store.remove(REPLICAS, key);
        }
        assertThat(time.runUntil(time::idle, 60 * SECOND)).isTrue();
        assertThat(disk.bytesUsed()).isLessThan(25 * SimStorage.SEGMENT_BYTES);
    }
}
