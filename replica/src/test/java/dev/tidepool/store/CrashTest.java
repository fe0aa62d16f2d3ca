package dev.tidepool.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimDisk;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Medium
class CrashTest {
    private static final int TURNS_WITH_CHECKPOINTS = 300;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("store.seeds", 150));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void crashAtEveryStepKeepsWhatWasConfirmed(boolean powerLoss) {
        for (long step = 0; ; step++) {
            var run = new CrashRun(7);
            run.crashIn(step);
            if (run.work(TURNS_WITH_CHECKPOINTS)) {
                assertThat(run.storage.disk().snapshot()).as("a checkpoint ran").doesNotContainKey("segment-1");
                return;
            }
            run.kill();
            if (powerLoss) {
                run.storage.losePower();
            }
            assertThat(run.start()).isTrue();
            if (powerLoss || run.exposureSynced) {
                assertThat(run.store.verdict()).isEqualTo(powerLoss ? DiskVerdict.NO_MARK : DiskVerdict.WHOLE);
            } else {
                assertThat(run.store.verdict()).isIn(DiskVerdict.WHOLE, DiskVerdict.SYNCED_ONLY);
            }
            run.checkRecovery(powerLoss);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void crashesAndDiskFaultsInAnyOrderKeepWhatWasConfirmed(long seed) {
        var run = new CrashRun(seed);
        for (int life = 0; life < 25; life++) {
            run.crashIn(run.random.nextInt(600));
            boolean alive = true;
            for (int spell = run.random.nextInt(6); alive && spell >= 0; spell--) {
                setAnyFault(run);
                alive = run.work(run.random.nextInt(80));
            }
            if (alive && run.random.nextInt(4) == 0) {
                run.settle();
            }
            boolean markWasLost = false;
            do {
                run.kill();
                markWasLost |= harm(run);
                setAnyFault(run);
                run.crashIn(run.random.nextBoolean() ? run.random.nextInt(16) : Integer.MAX_VALUE);
            } while (!run.start());
            run.checkRecovery(markWasLost);
        }
        run.settle();
    }

    /** Slow syncs leave a checkpoint's copies unsynced for long, while newer segments are begun. */
    @ParameterizedTest
    @MethodSource("seeds")
    void powerCutsOnASlowDiskKeepWhatWasConfirmed(long seed) {
        var run = new CrashRun(seed);
        run.storage.disk().setSyncNs(() -> run.random.nextLong(300 * Scheduler.MS));
        for (int life = 0; life < 8; life++) {
            run.work(run.random.nextInt(300));
            run.crashIn(run.random.nextInt(20));
            run.work(50);
            run.cancelCrash();
            run.storage.losePower();
            assertThat(run.start()).isTrue();
            run.checkRecovery(true);
        }
    }

    private static void setAnyFault(CrashRun run) {
        SimDisk.Fault[] faults = SimDisk.Fault.values();
        run.storage
                .disk()
                .setFault(run.random.nextBoolean() ? SimDisk.Fault.NONE : faults[run.random.nextInt(faults.length)]);
    }

    /** Returns whether the mark was lost. */
    private static boolean harm(CrashRun run) {
        int choice = run.random.nextInt(8);
        switch (choice) {
            case 0 -> run.storage.losePower();
            case 1 -> run.storage.mark().lose();
            case 2 -> run.storage.disk().losePower();
            case 3 -> run.storage.disk().evictAbandoned();
            default -> {}
        }
        return choice <= 1;
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void mangledFilesGiveAPastStateOrNothingAndNeverPassTheMark(long seed) {
        var run = new CrashRun(seed);
        run.work(run.random.nextInt(400));
        SortedMap<String, byte[]> older = run.storage.disk().snapshot();
        run.work(run.random.nextInt(200));
        run.kill();
        SortedMap<String, byte[]> newest = run.storage.disk().snapshot();
        Mark.Level mark = run.storage.mark().read();
        int incarnation = run.store.incarnation();
        for (int trial = 0; trial < 20; trial++) {
            var files = new TreeMap<>(newest);
            for (int left = run.random.nextInt(3); left >= 0 && !files.isEmpty(); left--) {
                mangle(files, older, run.random);
            }
            run.storage.disk().restore(files);
            run.storage.mark().set(mark);
            if (trial % 2 == 0) {
                run.storage.mark().lose();
            }
            assertThat(run.start()).isTrue();
            Standing standing = run.store.standing(incarnation);
            if (standing == Standing.VOID) {
                assertThat(run.store.size(Table.REPLICAS) + run.store.size(Table.PLEDGES))
                        .isZero();
            } else {
                assertThat(standing == Standing.SUSPECT).isEqualTo(trial % 2 == 0);
                assertThat(run.recoveredPrefix())
                        .isGreaterThanOrEqualTo(standing == Standing.SUSPECT ? 0 : run.durable());
            }
        }
    }

    /** Includes what copying a running node's folder can do: files that are missing, older, or older in part. */
    private static void mangle(Map<String, byte[]> files, Map<String, byte[]> older, SplittableRandom random) {
        List<String> names = List.copyOf(files.keySet());
        String name = names.get(random.nextInt(names.size()));
        byte[] file = files.get(name).clone();
        byte[] old = older.getOrDefault(name, new byte[0]);
        int at = random.nextInt(file.length + 1);
        files.put(name, file);
        switch (random.nextInt(7)) {
            case 0 -> files.remove(name);
            case 1 -> files.put(name, Arrays.copyOf(file, at));
            case 2 -> files.put(name, old);
            case 3 -> System.arraycopy(old, 0, file, 0, Math.min(at, old.length));
            case 4 -> Arrays.fill(file, at, Math.min(file.length, at + 512), (byte) random.nextInt());
            case 5 -> files.put("segment-" + (1000 + random.nextInt(10)), old);
            default -> {
                if (at < file.length) {
                    file[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                }
            }
        }
    }
}
