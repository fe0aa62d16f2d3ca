package dev.tidepool.store;

import static dev.tidepool.store.Table.REPLICAS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimDisk;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.testing.SimStorage;
import dev.tidepool.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VerdictTest {
    private final SimScheduler time = new SimScheduler();
    private final SimStorage storage = new SimStorage(1, 1, new SplittableRandom(1));
    private final SimDisk disk = storage.disk();
    private SimScheduler.Party process = time.party();
    private LogStore store = storage.open(process);
    private final int first = store.incarnation();

    @Test
    void killedProcessCarriesOnOnceWhatItExposedIsSynced() {
        write(1);
        time.runFor(Scheduler.SECOND);
        restartFinds(DiskVerdict.WHOLE, Standing.CURRENT);
        assertThat(store.get(REPLICAS, 1)).isNotNull();
    }

    @Test
    void lossOfUnsyncedChangesEndsTheIncarnationButLeavesItIntact() {
        save(1);
        write(2);
        restartFinds(DiskVerdict.SYNCED_ONLY, Standing.INTACT);
        assertThat(store.size(REPLICAS)).isEqualTo(1);

        storage.losePower();
        restartFinds(DiskVerdict.NO_MARK, Standing.SUSPECT);
    }

    /** A seat from before 0.4.0 has the store's own incarnation, until it is renewed. */
    @Test
    @Medium
    void anIncarnationOutlastsAnyNumberOfCrashes() {
        save(1);
        for (int crashes = 0; crashes < 257; crashes++) {
            assertThat(store.standing(first)).isNotEqualTo(Standing.VOID);
            write(2);
            process.kill();
            process = time.party();
            store = storage.open(process);
        }
        assertThat(store.standing(first)).isEqualTo(Standing.INTACT);
    }

    @Test
    void allThatARelease03CouldKeepOutlastAnyNumberOfStartsInABoundedRow() {
        var random = new SplittableRandom(1);
        var drawn = new ArrayList<Integer>();
        Incarnations kept = Incarnations.NONE;
        for (int start = 0; start < 2_000; start++) {
            kept = kept.next(random, true);
            drawn.add(kept.current());
        }
        assertThat(drawn.subList(0, 257)).map(kept::standing).containsOnly(Standing.INTACT);
        assertThat(drawn.subList(1_999 - 256, 1_999)).map(kept::standing).containsOnly(Standing.INTACT);
        assertThat(kept.encode().length).isLessThan(3_000);
    }

    @Test
    void suspicionOutlastsRestartsUntilAnOperatorVouches() {
        save(1);
        storage.losePower();
        restartFinds(DiskVerdict.NO_MARK, Standing.SUSPECT);
        restartFinds(DiskVerdict.WHOLE, Standing.SUSPECT);
        store.vouch();
        save(2);
        restartFinds(DiskVerdict.WHOLE, Standing.INTACT);
    }

    @Test
    void emptyDiskIsVoidAndVouchingDoesNotHelp() {
        assertThat(store.verdict()).isEqualTo(DiskVerdict.EMPTY);
        disk.restore(Map.of());
        restartFinds(DiskVerdict.EMPTY, Standing.VOID);
        store.vouch();
        assertThat(store.standing(first)).isEqualTo(Standing.VOID);
    }

    @Test
    void oldCopyIsSetAside() {
        save(1);
        var old = disk.snapshot();
        save(2);
        disk.restore(old);
        restartFinds(DiskVerdict.BEHIND_MARK, Standing.VOID);
        assertThat(store.size(REPLICAS)).isZero();
        assertThat(disk.filesSetAside().keySet()).isEqualTo(old.keySet());
    }

    @Test
    void longerLogThatTookAnotherTurnIsVoid() {
        var fork = disk.snapshot();
        Mark.Level atFork = storage.mark().read();
        save(1);
        save(2);
        var longer = disk.snapshot();
        disk.restore(fork);
        storage.mark().set(atFork);
        restartFinds(DiskVerdict.WHOLE, Standing.CURRENT);
        disk.restore(longer);
        restartFinds(DiskVerdict.BEHIND_MARK, Standing.VOID);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5_000})
    void diskThatRanUnderAnotherMarkMeanwhileCountsAsRebooted(int writes) {
        Mark.Level here = storage.mark().read();
        storage.mark().lose();
        restartFinds(DiskVerdict.NO_MARK, Standing.SUSPECT);
        IntStream.range(0, writes).forEach(again -> save(1));
        storage.mark().set(here);
        restartFinds(DiskVerdict.NO_MARK, Standing.SUSPECT);
        assertThat(store.get(REPLICAS, 1)).isNotNull();
    }

    @Test
    void aStartOnAnEmptyFolderDoesNotVoidTheRealOne() {
        save(1);
        var real = disk.snapshot();
        disk.restore(Map.of());
        restartFinds(DiskVerdict.EMPTY, Standing.VOID);
        disk.restore(real);
        restartFinds(DiskVerdict.NO_MARK, Standing.SUSPECT);
        assertThat(store.get(REPLICAS, 1)).isNotNull();
    }

    /** The mark cannot tell which of the two is the real one. */
    @Test
    void aStartOnAnOldCopyAfterARebootLeavesTheRealOneInDoubt() {
        var old = disk.snapshot();
        save(1);
        var real = disk.snapshot();
        storage.losePower();
        disk.restore(old);
        restartFinds(DiskVerdict.NO_MARK, Standing.SUSPECT);
        disk.restore(real);
        restartFinds(DiskVerdict.IN_DOUBT, Standing.SUSPECT);
        assertThat(store.mayBeOld()).isTrue();
        assertThat(store.get(REPLICAS, 1)).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aLogOutlivesItsIdentityFile(boolean deleted, boolean rebooted) {
        save(1);
        var files = disk.snapshot();
        byte[] identity = files.remove(Identity.FILE);
        if (!deleted) {
            files.put(Identity.FILE, new byte[identity.length]);
        }
        disk.restore(files);
        if (rebooted) {
            storage.mark().lose();
        }
        restartFinds(
                rebooted ? DiskVerdict.NO_MARK : DiskVerdict.WHOLE, rebooted ? Standing.SUSPECT : Standing.CURRENT);
        assertThat(store.get(REPLICAS, 1)).isNotNull();
        assertThat(disk.snapshot().get(Identity.FILE)).isEqualTo(identity);
    }

    @Test
    void anEarlierReleasesLogWithNoIdentityFileAndNoMarkOpensOnTheOperatorsWord() {
        save(1);
        process.kill();
        Disk raw = disk.attach(time.party());
        var log = new LogReader(
                Objects.requireNonNull(new LogFiles(raw).identity()).logId(),
                new Tables(new SplittableRandom(1)),
                List.of());
        log.read(new LogFiles(raw));
        var removal = new WireWriter();
        Tables.encode(removal, Tables.OWN, Identity.KEY, null);
        long end = log.end().position();
        raw.write("segment-99", 0, new SegmentHeader(log.end(), log.base(), end).encode(log.logId()));
        raw.write(
                "segment-99",
                SegmentHeader.BYTES,
                Frame.of(log.logId(), log.end(), 1, end, removal).bytes());
        raw.syncNow();
        var files = disk.snapshot();
        files.remove(Identity.FILE);
        files.put("store.of-0000000000000002-1", new byte[0]);
        disk.restore(files);
        storage.mark().lose();

        String word = "store.of-0000000000000001-1";
        assertThatThrownBy(() -> storage.open(time.party())).hasMessageContaining(word);
        files.put(word, new byte[0]);
        disk.restore(files);
        restartFinds(DiskVerdict.NO_MARK, Standing.SUSPECT);
        assertThat(store.get(REPLICAS, 1)).isNotNull();
    }

    @Test
    void aLogWithNoIdentityFileStillKnowsItsOwner() {
        var files = disk.snapshot();
        files.remove(Identity.FILE);
        var other = new SimStorage(1, 2, new SplittableRandom(2));
        other.disk().restore(files);
        assertThatThrownBy(() -> other.open(time.party())).hasMessageContaining("belongs to node 1");
    }

    @ParameterizedTest
    @CsvSource({"0, false, WHOLE", "100, false, WHOLE", "100, true, NO_MARK", "0, true, IN_DOUBT"})
    void aBadSectorInASpareCostsNoRow(int offset, boolean rebooted, DiskVerdict verdict) {
        time.runFor(Scheduler.SECOND);
        save(1);
        var files = disk.snapshot();
        files.put("segment-99", new byte[SimStorage.SEGMENT_BYTES]);
        disk.restore(files);
        disk.makeUnreadable("segment-99", offset);
        if (rebooted) {
            storage.mark().lose();
        }
        restartFinds(verdict, rebooted ? Standing.SUSPECT : Standing.CURRENT);
        assertThat(store.get(REPLICAS, 1)).isNotNull();
        assertThat(disk.snapshot()).doesNotContainKey("segment-99");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBadSectorAtTheEndOfTheLogIsNoTornTail(boolean rebooted) {
        save(1);
        save(2);
        disk.snapshot().forEach((name, bytes) -> {
            int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("row 2");
            disk.makeUnreadable(name, at < 0 ? Integer.MAX_VALUE : at);
        });
        if (rebooted) {
            storage.mark().lose();
        }
        restartFinds(
                rebooted ? DiskVerdict.IN_DOUBT : DiskVerdict.BEHIND_MARK, rebooted ? Standing.SUSPECT : Standing.VOID);
    }

    @Test
    void aStartThatDiesAtAnyStepKeepsItsDoubtAboutAnUnreadableSegment() {
        save(1);
        process.kill();
        var files = disk.snapshot();
        files.put("segment-99", new byte[SimStorage.SEGMENT_BYTES]);
        disk.makeUnreadable("segment-99", 0);
        for (int steps = 0; steps < 10; steps++) {
            disk.restore(files);
            storage.mark().lose();
            var left = new AtomicInteger(steps);
            disk.beforeEachStep(() -> Invariant.check(left.getAndDecrement() > 0, "killed"));
            SimScheduler.Party doomed = time.party();
            var unused = catchThrowable(() -> storage.open(doomed));
            doomed.kill();
            disk.beforeEachStep(() -> {});
            process = time.party();
            assertThat(storage.open(process).mayBeOld())
                    .as("after %s steps", steps)
                    .isTrue();
            process.kill();
        }
    }

    @Test
    void aDiskThatGivesNothingIsLeftAlone() {
        disk.snapshot().keySet().forEach(name -> disk.makeUnreadable(name, 0));
        assertThatThrownBy(() -> storage.open(time.party())).hasMessageContaining("cannot read");
        assertThat(disk.filesSetAside()).isEmpty();
    }

    @Test
    void tornTailIsNotDamage() {
        save(1);
        write(2);
        spoilRow(2);
        storage.mark().lose();
        restartFinds(DiskVerdict.NO_MARK, Standing.SUSPECT);
        assertThat(store.size(REPLICAS)).isEqualTo(1);
    }

    @Test
    void damageInTheMiddleIsFoundEvenWithoutAMark() {
        save(1);
        save(2);
        spoilRow(1);
        storage.mark().lose();
        restartFinds(DiskVerdict.DAMAGED, Standing.VOID);
    }

    @Test
    void restartAfterAFailedSyncSavesWhatOnlyTheCacheHeld() {
        disk.setFault(SimDisk.Fault.SYNCS_FAIL);
        save(1);
        disk.setFault(SimDisk.Fault.NONE);
        restartFinds(DiskVerdict.WHOLE, Standing.CURRENT);
        disk.losePower();
        restartFinds(DiskVerdict.WHOLE, Standing.CURRENT);
        assertThat(store.get(REPLICAS, 1)).isNotNull();
    }

    @Test
    void diskOfAnotherOwnerOrVersionIsRefusedUntouched() {
        refusesIdentity(new Identity(2, 1, 5).encode(), "belongs to node 1 of cluster 0000000000000002");
        refusesIdentity(new Identity(1, 2, 5).encode(), "belongs to node 2");
        byte[] longer = Arrays.copyOf(new Identity(1, 1, 5).encode(), 100);
        refusesIdentity(Checksums.seal(ByteBuffer.wrap(longer).putInt(12, Identity.VERSION + 1)), "format version 2");
    }

    private void refusesIdentity(byte[] identity, String message) {
        var files = disk.snapshot();
        files.put(Identity.FILE, identity);
        disk.restore(files);
        Runnable untouched = () -> Invariant.check(false, "the disk or mark was changed");
        disk.beforeEachStep(untouched);
        storage.mark().beforeEachStep(untouched);
        assertThatThrownBy(() -> storage.open(time.party()))
                .isInstanceOf(DiskException.class)
                .hasMessageContaining(message);
    }

    private void restartFinds(DiskVerdict verdict, Standing ofFirstIncarnation) {
        process.kill();
        process = time.party();
        store = storage.open(process);
        assertThat(store.verdict()).isEqualTo(verdict);
        assertThat(store.standing(first)).isEqualTo(ofFirstIncarnation);
    }

    private void put(long key) {
        store.put(REPLICAS, key, ("row " + key).getBytes(StandardCharsets.ISO_8859_1));
    }

    private void write(long key) {
        put(key);
        store.expose();
        time.runFor(0);
    }

    private void save(long key) {
        put(key);
        store.whenDurable(() -> {});
        time.runFor(2 * Scheduler.MS);
    }

    private void spoilRow(long key) {
        var files = disk.snapshot();
        files.replaceAll((name, bytes) -> new String(bytes, StandardCharsets.ISO_8859_1)
                .replace("row " + key, "rot " + key)
                .getBytes(StandardCharsets.ISO_8859_1));
        disk.restore(files);
    }
}
