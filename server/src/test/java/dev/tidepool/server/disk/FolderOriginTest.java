package dev.tidepool.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.store.Doubt;
import dev.tidepool.testing.KnownBug;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores with the usual tools. */
class FolderOriginTest {
    /** No node is stopped and restored faster. */
    private static final int RESTORE_MS = 300;

    @TempDir
    Path root;

    private Path data;

    @BeforeEach
    void makeFolder() throws IOException {
        data = Files.createDirectory(root.resolve("data"));
        Files.createFile(data.resolve("store.id"));
        Files.writeString(data.resolve("segment-1"), "epoch 1");
    }

    @Test
    void aFolderThatStayedOrWasRenamedIsNoCopy() throws Exception {
        run();
        later("cp -a data backup && mv data other && mv other data");
        assertCopy(false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"chown -R $(id -u) data", "chmod -R g+rw data", "chmod g+rw data/segment-1"})
    void changingTheFilesOwnersOrModesMakesACopyUntilTheNodeHasRun(String change) throws Exception {
        run();
        later(change);
        assertCopy(true);
        run();
        assertCopy(false);
    }

    /** A zip file has no date before 1980. */
    @Test
    void aDateThatAToolGaveTheIdentityFileProvesNoLoss() throws Exception {
        var position = new SyncedPosition(data);
        later("touch -d 1980-01-01 data/store.id");
        assertThat(position.judge(1_000, true)).isEqualTo(Doubt.MAY_BE_OLD);
        position.save(1_001);
        assertThat(position.judge(1_000, true)).isEqualTo(Doubt.LOST_SYNCS);
        assertThat(position.judge(1_001, false)).isEqualTo(Doubt.NONE);
    }

    /** As the Kubernetes manifest does at each start. */
    @Test
    void changingTheOwnerOfTheFolderAloneMakesNoCopy() throws Exception {
        run();
        later("chown $(id -u) data && chmod g+rw data");
        assertCopy(false);
    }

    @Test
    void changingOwnersUnderARunningNodeMakesNoCopy() throws Exception {
        run();
        try (var origin = new FolderOrigin(data)) {
            origin.start();
            later("chown $(id -u) data/segment-1");
        }
        assertCopy(false);
    }

    /** Or a power cut could keep the touched notes, and lose the new ones. */
    @Test
    void whatMendsAToolsTouchIsSynced() throws Exception {
        var folderSyncs = new Semaphore(0);
        try (var origin = new FolderOrigin(data, new FolderOrigin.Steps() {
            @Override
            public void force(Path path) {
                folderSyncs.release(path.equals(data) ? 1 : 0);
            }
        })) {
            origin.start();
            folderSyncs.acquire();
            later("ln data/segment-1 snapshot");
            assertThat(folderSyncs.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
        }
    }

    @Test
    void noReplyFollowsASyncThatSavedAToolsTouch() throws Exception {
        run();
        try (var origin = new FolderOrigin(data);
                var disk = new FileDisk(data, Runnable::run, () -> 0)) {
            origin.start();
            disk.keepIdentity();
            disk.beforeTimesAreSynced(origin::mendIfTouched);
            for (int round = 0; round < 3; round++) {
                later("ln data/segment-1 snapshot" + round);
                var copyAtReply = new CompletableFuture<Boolean>();
                disk.sync(1, failure -> {
                    synchronized (origin) {
                        copyAtReply.complete(origin.isCopy());
                    }
                });
                assertThat(copyAtReply.get(30, TimeUnit.SECONDS)).isFalse();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"tar -C backup -c . | tar -C data -x", "cp -a backup/. data/"})
    void aRestoreUnderARunningNodeKeepsItsSigns(String restore) throws Exception {
        try (var origin = new FolderOrigin(data);
                var disk = new FileDisk(data, Runnable::run, () -> 0)) {
            disk.keepIdentity();
            disk.beforeTimesAreSynced(origin::mendIfTouched);
            origin.start();
            later(
                    "until [ -e data/store.inodes ]; do sleep 0.1; done; mkdir backup; cp -a data/{store.id,segment-1} backup");
            disk.write("segment-1", 0, "header: epoch 2".getBytes(StandardCharsets.UTF_8));
            assertThat(synced(disk, 2_000)).isTrue();
            later(restore);
            assertThat(synced(disk, 3_000)).isFalse();
        }
        assertCopy(true);
        assertThat(new SyncedPosition(data).isAheadOf(1_000)).isTrue();
    }

    private static boolean synced(FileDisk disk, long position) throws Exception {
        var ended = new CompletableFuture<Boolean>();
        disk.sync(position, failure -> ended.complete(failure == null));
        return ended.get(30, TimeUnit.SECONDS);
    }

    /** An expected failure. The folder is then just as in {@link #aChownDoesNotHideARestore}. */
    @Test
    void aBackupByHardLinksOfAStoppedNodeMakesNoCopy() throws Exception {
        run();
        later("cp -al data snapshot");
        try (var origin = new FolderOrigin(data)) {
            KnownBug.expect(
                    "live-housekeeping-makes-copies",
                    "the folder counts as a copy",
                    () -> assertThat(origin.isCopy())
                            .as("the folder counts as a copy")
                            .isFalse());
        }
    }

    @Test
    void aNoteThatAStallSpoiledIsMadeAgain() throws Exception {
        var stalls = new AtomicBoolean();
        var begun = new Semaphore(0);
        try (var origin = new FolderOrigin(data, new FolderOrigin.Steps() {
            @Override
            public void beforeInstall() {
                if (stalls.getAndSet(false)) {
                    stall();
                }
            }

            @Override
            public void force(Path path) {
                begun.release();
            }
        })) {
            origin.start();
            begun.acquire();
            stalls.set(true);
        }
        assertCopy(false);
    }

    @Test
    void aKillBetweenSlowRenamesMakesNoCopy() throws Exception {
        assertThat(isCopyAfterSlowRenames(false)).isFalse();
    }

    /** An expected failure. The note is then just as in {@link #aRestoreOfTheFilesAloneIsNoticedThoughTheNodeNeverStopped}. */
    @Test
    void aKillInsideASlowRenameMakesNoCopy() throws Exception {
        boolean isCopy = isCopyAfterSlowRenames(true);
        KnownBug.expect(
                "slow-rename-makes-a-copy",
                "the folder counts as a copy",
                () -> assertThat(isCopy).as("the folder counts as a copy").isFalse());
    }

    /** What a start would find if the node died as a rename ended, or else after a whole renewal. */
    private boolean isCopyAfterSlowRenames(boolean diesInRename) throws Exception {
        run();
        var copy = new CompletableFuture<Boolean>();
        var renewed = new Semaphore(0);
        try (var next = new FolderOrigin(data);
                var origin = new FolderOrigin(data, new FolderOrigin.Steps() {
                    @Override
                    public void beforeInstall() {
                        if (!copy.isDone()) {
                            stall();
                        }
                    }

                    @Override
                    public void afterRename() {
                        if (diesInRename) {
                            copy.complete(next.isCopy());
                        }
                    }

                    @Override
                    public void force(Path path) {
                        copy.complete(next.isCopy());
                        renewed.release();
                    }
                })) {
            origin.start();
            renewed.acquire();
            return copy.get();
        }
    }

    private static void stall() {
        long endNs = System.nanoTime() + RESTORE_MS * 1_000_000L;
        while (System.nanoTime() < endNs) {
            LockSupport.parkNanos(endNs - System.nanoTime());
        }
    }

    /** The tool puts back every byte and modification time in place, and the chown replaces every change time. */
    @Test
    void aChownDoesNotHideARestore() throws Exception {
        run();
        later("cp -a data backup && echo 'epoch 2' >data/segment-1");
        later("cp -p backup/segment-1 data/ && chown -R $(id -u) data");
        assertCopy(true);
    }

    /** The backup's time is then later than the restore's. */
    @Test
    void aClockThatWasSetBackDoesNotHideARestoreThatSetsTimes() throws Exception {
        run();
        later("cp -a data backup && touch -d '1 hour' backup/segment-1 && cp -p backup/segment-1 data/");
        assertCopy(true);
        run();
        assertCopy(false);
    }

    /** The notes have not changed since the backup, as when the node is killed in the same half second. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp -a backup/. data/",
                "cp -r backup/. data/",
                "tar -C backup -c . | tar -C data -x",
                "rm -r data && cp -a backup data",
                "rm -r data && mv backup data"
            })
    void aRestoreIsNoticedAtOnceAndOnlyUntilTheNodeHasRun(String restore) throws Exception {
        run();
        later("cp -a data backup && " + restore);
        assertCopy(true);
        run();
        assertCopy(false);
    }

    @Test
    void aRestoreOfTheFilesAloneIsNoticedThoughTheNodeNeverStopped() throws Exception {
        run();
        try (var origin = new FolderOrigin(data)) {
            origin.start();
            later("cp -a data/store.made started");
            later("until [ data/store.made -nt started ]; do sleep 0.1; done");
        }
        later("cp -p started data/store.made");
        assertCopy(true);
    }

    /** Such a tool writes only the files whose contents differ, in place, and knows nothing of links or times. */
    @Test
    void aRestoreThatComparesContentsIsNoticed() throws Exception {
        try (var origin = new FolderOrigin(data)) {
            origin.start();
            later(
                    "until [ -e data/store.made ]; do sleep 0.1; done; mkdir backup; cp data/{store.made,segment-1} backup");
            Files.writeString(data.resolve("segment-1"), "epoch 2");
        }
        later("cd backup; for f in *; do cmp -s $f ../data/$f || cat $f >../data/$f; done");
        assertCopy(true);
    }

    /** The node crashed right after the backup and one more write, so the tool skips the notes. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp -p backup/segment-1 data/",
                "cp backup/segment-1 data/part && mv data/part data/segment-1",
                "cp -p backup/segment-1 data/part && mv data/part data/segment-1"
            })
    void aRestoreOfTheLogAloneIsNoticed(String restore) throws Exception {
        run();
        later("cp -a data backup && echo 'epoch 2' >data/segment-1");
        assertCopy(false);
        later(restore);
        assertCopy(true);
        run();
        assertCopy(false);
    }

    /** The log went on long after the last notes that reached the disk. The list of its files is whole, cut or lost. */
    @ParameterizedTest
    @ValueSource(strings = {"true", "truncate -s -3", "truncate -s 0", "shred -x", "rm"})
    void aPowerCutMakesNoCopy(String loss) throws Exception {
        later("touch data/segment-2 && chmod -R g+rw data");
        run();
        later("cd data && echo 'epoch 2' >segment-2 && touch segment-3 && rm segment-1 && " + loss + " store.inodes");
        assertCopy(false);
    }

    /** The notes that outlasted a power cut are those of the backup, and the tool writes in place and sets no times. */
    @ParameterizedTest
    @ValueSource(strings = {"segment-2", "segment-3"})
    void aSegmentOrSpareThatWasWrittenOverIsNoticedAlsoAfterAChown(String segment) throws Exception {
        write("segment-2", "epoch 1");
        try (var disk = new FileDisk(data, Runnable::run, () -> 0)) {
            disk.prewrite("segment-3", 0, 100, failure -> {});
        }
        run();
        later("cp -a data backup && sleep 0.5");
        write(segment, "epoch 2");
        assertCopy(false);
        later("cat backup/" + segment + " >data/" + segment);
        assertCopy(true);
        later("chown -R $(id -u) data");
        assertCopy(true);
        run();
        assertCopy(false);
    }

    /**
     * The log is written by a clock an hour ahead of the one that the restore runs under. The power fails as the write is
     * confirmed, so the identity file keeps the time that it has then.
     */
    @ParameterizedTest
    @ValueSource(strings = {"segment-2", "segment-2 store.id"})
    void aSegmentThatWasWrittenOverIsNoticedAlsoAfterTheClockWasSetBack(String restored) throws Exception {
        Path identity = Files.writeString(data.resolve("store.id"), "identity");
        write("segment-2", "epoch 1");
        Files.setLastModifiedTime(
                data.resolve("segment-2"), FileTime.from(Instant.now().plusSeconds(3_600)));
        write("segment-2", "epoch 1");
        run();
        later("cp -a data backup && sleep 0.5");
        var atPowerCut = new CompletableFuture<Long>();
        try (var disk = new FileDisk(data, Runnable::run, () -> 0)) {
            disk.keepIdentity();
            disk.write("segment-2", 0, "header: epoch 2".getBytes(StandardCharsets.UTF_8));
            disk.sync(2_000, failure -> atPowerCut.complete(identity.toFile().lastModified()));
            atPowerCut.get();
        }
        Files.setLastModifiedTime(identity, FileTime.fromMillis(atPowerCut.get()));
        var position = new SyncedPosition(data);
        assertCopy(false);
        assertThat(position.isAheadOf(2_000)).isFalse();
        later("for f in " + restored + "; do cat backup/$f >data/$f; done");
        try (var origin = new FolderOrigin(data)) {
            assertThat(origin.isCopy() || position.isAheadOf(1_000)).isTrue();
        }
    }

    /** The write's time reached the disk, as did the notes before it, but its bytes did not. */
    @Test
    void aWriteThatAPowerCutTookAfterAPauseMakesNoCopy() throws Exception {
        write("segment-2", "epoch 1");
        later("sleep 0.5");
        run();
        Files.setLastModifiedTime(data.resolve("segment-2"), FileTime.from(Instant.now()));
        assertCopy(false);
    }

    /** The segment was last written before the clock went back an hour, and a power cut may leave it with that time. */
    @Test
    void aStampDoesNotGoBackWithTheClock() throws Exception {
        write("segment-2", "epoch 1");
        Instant before = Instant.ofEpochSecond(Instant.now().getEpochSecond() + 3_600);
        Files.setLastModifiedTime(data.resolve("segment-2"), FileTime.from(before));
        write("segment-2", "epoch 2");
        assertThat(WriteStamps.latestIn(data.resolve("segment-2"))).contains(before);
    }

    /** It leaves the stamp standing, and renews no note if it refuses to run. */
    @Test
    void aSpareThatRelease04TookMakesNoCopy() throws Exception {
        write("segment-2", "epoch 1");
        run();
        later("sleep 0.5 && printf HEADER 1<>data/segment-2");
        assertCopy(false);
    }

    @Test
    void theNoteOf04IsKeptWhileItIsRight() throws Exception {
        later("touch data/store.birth && echo \"$(stat -c %i data/store.birth) -\" >data/store.birth");
        assertCopy(false);
        run();
        assertThat(data.resolve("store.birth")).exists();
        later("echo '1 -' >data/store.birth");
        assertCopy(true);
        run();
        assertCopy(false);
    }

    @Test
    void aFolderOf04WhoseOwnerWasChangedIsNoCopyBeforeOrAfterItsUpgrade() throws Exception {
        later("touch data/store.birth && echo \"$(stat -c %i data/store.birth) -\" >data/store.birth");
        later("chown -R $(id -u) data");
        assertCopy(false);
        run();
        assertCopy(false);
    }

    @Test
    void theNoteOf03IsJudgedByItsInodeAlone() throws Exception {
        later("echo \"another-host $(stat -c %i data/store.id) 2026-01-01T00:00:00Z\" >data/store.origin");
        assertCopy(false);
        later("mv data old && cp -a old data");
        assertCopy(true);
    }

    private void write(String segment, String text) throws IOException {
        try (var disk = new FileDisk(data, Runnable::run, () -> 0)) {
            disk.write(segment, 0, ("header: " + text).getBytes(StandardCharsets.UTF_8));
            disk.syncNow();
        }
    }

    private void run() {
        try (var origin = new FolderOrigin(data)) {
            origin.start();
        }
    }

    private void later(String script) throws IOException, InterruptedException {
        Thread.sleep(RESTORE_MS);
        var shell = new ProcessBuilder("timeout", "30", "bash", "-c", script).directory(root.toFile());
        assertThat(shell.start().waitFor()).as(script).isZero();
    }

    private void assertCopy(boolean expected) {
        try (var origin = new FolderOrigin(data)) {
            assertThat(origin.isCopy()).isEqualTo(expected);
        }
    }
}
