package dev.tidepool.server.disk;

import static dev.tidepool.store.Table.REPLICAS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.store.DiskVerdict;
import dev.tidepool.store.LogPoint;
import dev.tidepool.store.LogStore;
import dev.tidepool.store.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class DiskStoreTest {
    private static final LinkFollower NO_MOUNTS = new LinkFollower(Set.of(), Set.of());

    @TempDir
    Path root;

    @Test
    void rowsOutliveCheckpointsRestartsAndTheLossOfTheMark() throws Exception {
        int incarnation;
        try (var node = new Node("data", 1)) {
            incarnation = node.store.incarnation();
            for (int round = 0; round < 120; round++) {
                node.save(round % 3, 200_000 + round);
            }
            while (node.call(node.store::logBytes) > 6 << 20) {
                Thread.sleep(10);
            }
        }
        try (var node = new Node("data", 1)) {
            assertThat(node.store.verdict()).isEqualTo(DiskVerdict.WHOLE);
            assertThat(node.store.incarnation()).isEqualTo(incarnation);
        }
        Files.delete(DiskStore.markPath(root, 7, 1));
        try (var node = new Node("data", 1)) {
            assertThat(node.store.standing(incarnation)).isEqualTo(Standing.SUSPECT);
            assertThat(node.store.get(REPLICAS, 2)).hasSize(200_119);
        }
    }

    @Test
    void copyOfARunningNodeIsRefusedBesideTheRealFolderAndElseSetAside() throws Exception {
        try (var node = new Node("data", 1)) {
            node.save(1, 20);
            copy(root.resolve("data"), root.resolve("copy"));
            node.save(2, 20);
        }
        assertThatThrownBy(() -> new Node("copy", 1)).hasMessageContaining("this node's data is in");
        try (var node = new Node("data", 1)) {
            assertThat(node.store.verdict()).isEqualTo(DiskVerdict.WHOLE);
        }
        Files.move(root.resolve("data"), root.resolve("given up"));
        try (var node = new Node("copy", 1)) {
            assertThat(node.store.verdict().keepsData()).isFalse();
            assertThat(node.store.size(REPLICAS)).isZero();
        }
        assertThat(root.resolve("copy")).isDirectoryRecursivelyContaining("glob:**/set-aside-*/segment-1");
    }

    @Test
    void everyVoidSetIsKeptAndCountedUntilAnOperatorDeletesIt() throws Exception {
        Path data = root.resolve("data");
        Path ofTheLastRelease =
                Files.write(Files.createDirectories(data.resolve("set-aside")).resolve("a"), new byte[9]);
        for (int start = 0; start < 2; start++) {
            try (var node = new Node("data", 1)) {
                node.save(1, 20);
            }
            for (Path file : filesOf(data, "{store.id,segment-*}")) {
                Files.writeString(file, "damaged " + start);
            }
        }
        try (var node = new Node("data", 1);
                var files = Files.walk(data)) {
            assertThat(files.filter(file -> file.toString().matches(".*/set-aside-.*/store.id")))
                    .map(Files::readString)
                    .containsExactlyInAnyOrder("damaged 0", "damaged 1");
            SetAside kept = node.opened.setAside();
            assertThat(kept.describe().orElseThrow()).contains("set-aside, set-aside-2");
            long bytes = kept.bytes();
            Files.delete(ofTheLastRelease);
            while (kept.bytes() != bytes - 9) {
                Thread.sleep(10);
            }
        }
    }

    @Test
    void folderThatSystemdBindsOntoItselfIsNoDisk() throws Exception {
        List<Path> mounted = Mounts.in(
                        Files.writeString(root.resolve("mountinfo"), """
                20 1 8:1 / / ro - ext4 /dev/sda1 rw
                21 20 8:1 /var/lib/tidepool/n1 /var/lib/tidepool/n1 rw - ext4 /dev/sda1 rw
                22 20 8:16 / /var/lib/tidepool/n2 rw - xfs /dev/sdb rw
                23 22 8:16 / /var/lib/tidepool/n2 rw - xfs /dev/sdb rw
                24 20 8:1 /elsewhere /srv rw - ext4 /dev/sda1 rw
                25 24 8:1 /elsewhere/n3 /srv/n3 rw - ext4 /dev/sda1 rw
                """), root.resolve("no fstab"), root)
                .mounted();
        assertThat(mounted).map(Path::toString).containsExactly("/", "/var/lib/tidepool/n2", "/srv");
    }

    @Test
    void oldFolderUnderAMissingDiskIsRefusedButNotOneThatTheLastReleaseRanUnderSystemd() throws Exception {
        new Node("disk/data", 1).close();
        Path data = root.resolve("disk/data").toRealPath();
        try (var mark = new SharedMemoryMark(root, 7, 1, UUID.randomUUID())) {
            mark.noteHome(new SharedMemoryMark.Home(data, root.resolve("disk").toRealPath()));
        }
        assertThatThrownBy(() -> new Node("disk/data", 1)).hasMessageContaining("nothing is mounted on");
        try (var mark = new SharedMemoryMark(root, 7, 1, UUID.randomUUID())) {
            mark.noteHome(new SharedMemoryMark.Home(data, data));
        }
        try (var node = new Node("disk/data", 1)) {
            assertThat(node.store.verdict()).isEqualTo(DiskVerdict.WHOLE);
        }
    }

    @Test
    void aSubvolumeThatAlsoShowsInItsParentIsMountedOnlyIfItIsTheDeclaredOne() throws Exception {
        Path table = Files.writeString(root.resolve("mountinfo"), """
                20 1 0:30 / / rw - btrfs /dev/sda1 rw,subvolid=5,subvol=/
                21 20 0:30 /pool-a /pool-a rw - btrfs /dev/sda1 rw,subvolid=256,subvol=/pool-a
                22 20 0:30 /pool-b /pool-b rw - btrfs /dev/sda1 rw,subvolid=257,subvol=/pool-b
                23 20 0:30 /pool-c /pool-c rw - btrfs /dev/sda1 rw,subvolid=5,subvol=/
                """);
        Path fstab = Files.writeString(root.resolve("fstab"), """
                LABEL=a /pool-a btrfs noatime,subvol=pool-a 0 0
                LABEL=a /pool-b btrfs subvolid=257 0 0
                LABEL=a /pool-c btrfs subvol=elsewhere 0 0
                """);
        assertThat(Mounts.in(table, fstab, root).mounted())
                .map(Path::toString)
                .containsExactly("/", "/pool-a", "/pool-b");
    }

    /** A look at either could hang. Each is a link here, which shows whether it was looked at. */
    @Test
    void neitherAMountPointNorAShareIsLookedAtUnlessTheDataIsInIt() throws Exception {
        Path top = root.toRealPath();
        Path target = Files.createDirectory(top.resolve("target"));
        Path point = Files.createSymbolicLink(top.resolve("point"), target);
        Path inShare = Files.createSymbolicLink(
                Files.createDirectory(top.resolve("share")).resolve("link"), target);
        Path onDisk = Files.createSymbolicLink(
                Files.createDirectory(top.resolve("disk")).resolve("link"), Path.of("../target"));
        Path table = Files.writeString(top.resolve("mountinfo"), """
                20 1 8:1 / / rw - ext4 /dev/sda1 rw
                21 20 8:16 / TOP/point rw - xfs /dev/sdb rw
                22 20 0:40 / TOP/share rw shared:7 - nfs4 filer:/backups rw
                23 20 8:32 / TOP/disk rw - xfs /dev/sdc rw
                """.replace("TOP", top.toString()));
        Path fstab = Files.write(
                top.resolve("fstab"),
                Stream.of(point, inShare, onDisk).map(each -> "/dev/x " + each).toList());

        assertThat(Mounts.in(table, fstab, top).declared()).containsExactly(point, inShare, target);
        assertThat(Mounts.in(table, fstab, top.resolve("share/n1")).declared()).containsExactly(point, target, target);
    }

    @Test
    void aDeclaredMountPointMayGoThroughALink() throws Exception {
        Path point = Files.createDirectories(root.resolve("var/disk")).toRealPath();
        Path link = Files.createSymbolicLink(root.resolve("mnt"), point.getParent());
        List<Path> declared =
                Mounts.declaredIn(Files.writeString(root.resolve("fstab"), "/dev/b " + link + "/disk xfs"), NO_MOUNTS);
        assertThat(new Mounts(List.of(Path.of("/")), declared).missingAbove(link.resolve("disk/n1"), Optional.empty()))
                .hasValue(point);
    }

    @ParameterizedTest
    @ValueSource(strings = {"store.id", "segment-1", "segment-*", "{store.id,segment-*}"})
    void whatIsConfirmedAfterFilesWereDeletedIsThereAtTheNextStart(String deleted) throws Exception {
        Path data = root.resolve("data");
        try (var node = new Node("data", 1)) {
            node.save(1, LogStore.MOST_VALUE_BYTES);
            for (int round = 0; round < 3; round++) {
                node.save(2, LogStore.MOST_VALUE_BYTES);
            }
            for (Path file : filesOf(data, deleted)) {
                Files.delete(file);
            }
            node.save(3, 20);
            assertThat(node.call(node.store::fault)).isNull();
            assertThat(data.resolve(LogStore.IDENTITY_FILE)).exists();
        }
        try (var node = new Node("data", 1)) {
            assertThat(node.store.verdict()).isEqualTo(DiskVerdict.WHOLE);
            assertThat(node.store.size(REPLICAS)).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp backup/segment-* data",
                "cp -a backup/. data",
                "for f in data/segment-*; do : >$f; done",
                "for f in data/segment-*; do printf rot | dd of=$f bs=1 seek=99 conv=notrunc; done",
                "cp another/store.id data"
            })
    void soIsWhatIsConfirmedAfterFilesWereOverwritten(String script) throws Exception {
        new Node("another", 2).close();
        try (var node = new Node("data", 1)) {
            node.save(1, LogStore.MOST_VALUE_BYTES);
            copy(root.resolve("data"), root.resolve("backup"));
            for (int round = 0; round < 3; round++) {
                node.save(2, LogStore.MOST_VALUE_BYTES);
            }
            var shell = new ProcessBuilder("bash", "-c", "sleep 0.1; " + script).directory(root.toFile());
            assertThat(shell.start().waitFor()).isZero();
            node.save(3, 20);
            assertThat(node.call(node.store::fault)).isNull();
        }
        try (var node = new Node("data", 1)) {
            assertThat(node.store.verdict()).isEqualTo(DiskVerdict.WHOLE);
            assertThat(node.store.size(REPLICAS)).isEqualTo(3);
        }
    }

    /** To the node, a mount or an unmount looks just so. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsConfirmedOrWrittenToAFolderThatHasTakenThePlaceOfTheLockedOne(boolean hasALog) throws Exception {
        Path other = Files.createDirectories(root.resolve("other/data"));
        if (hasALog) {
            try (var node = new Node("other/data", 2)) {
                node.save(9, 20);
            }
        }
        Map<Path, String> before = contentsOf(other);
        try (var node = new Node("up/data", 1)) {
            node.save(1, 20);
            Files.move(root.resolve("up"), root.resolve("moved"));
            Files.move(root.resolve("other"), root.resolve("up"));
            var saved = new CompletableFuture<Void>();
            node.save(2, 20, () -> saved.complete(null));
            while (!saved.isDone()
                    && !String.valueOf(node.call(node.store::fault)).contains("no longer the folder")) {
                Thread.sleep(10);
            }
            assertThat(saved).isNotDone();
        }
        assertThat(contentsOf(root.resolve("up/data"))).isEqualTo(before);
    }

    private static Map<Path, String> contentsOf(Path folder) throws IOException {
        var contents = new HashMap<Path, String>();
        for (Path file : filesOf(folder, "*")) {
            contents.put(
                    file.getFileName(),
                    Arrays.hashCode(Files.readAllBytes(file)) + " " + Files.getLastModifiedTime(file));
        }
        return contents;
    }

    @Test
    void aDataFolderThatExistedBecomesPrivate() throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
        new Node("data", 1).close();
        assertThat(Files.getPosixFilePermissions(data)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void aRebootForgetsNeitherTheLastFolderNorTheFounding() throws Exception {
        try (var node = new Node("data", 1)) {
            assertThat(node.opened.knowsOfFounding()).isFalse();
            node.opened.noteProgress(true, false);
            node.save(1, 20);
            copy(root.resolve("data"), root.resolve("old"));
            node.save(2, 20);
        }
        reboot();
        assertThatThrownBy(() -> new Node("dtaa", 1)).hasMessageContaining("is empty, but this node's data is in");
        assertThatThrownBy(() -> new Node("old", 1)).hasMessageContaining("lacks this node's last run");
        copy(root.resolve("data"), root.resolve("moved"));
        new Node("moved", 1).close();
        Files.move(root.resolve("moved"), root.resolve("given up"));
        for (int start = 0; start < 2; start++) {
            try (var node = new Node("moved", 1)) {
                assertThat(node.opened.knowsOfFounding()).isTrue();
            }
        }
    }

    @Test
    void anEarlierLogIsRefusedOnceAnotherFolderHasTakenOverItsSeats() throws Exception {
        new Node("right", 1).close();
        DiskStore.forget(root, 7, 1);
        new Node("wrong", 1).close();
        new Node("right", 1).close();
        try (var node = new Node("wrong", 1)) {
            node.opened.noteProgress(true, true);
        }
        assertThatThrownBy(() -> new Node("right", 1)).hasMessageContaining("one machine at a time");
        reboot();
        assertThatThrownBy(() -> new Node("right", 1)).hasMessageContaining("one machine at a time");
    }

    private void reboot() throws IOException {
        Files.delete(DiskStore.markPath(root, 7, 1));
    }

    @AfterEach
    void forgetTheNodes() throws IOException {
        DiskStore.forget(root, 7, 1);
        DiskStore.forget(root, 7, 2);
    }

    @Test
    void dataFolderIsPrivate() throws Exception {
        new Node("data", 1).close();
        assertThat(Files.getPosixFilePermissions(root.resolve("data"))).hasSize(3);
    }

    @Test
    void mistypedFolderDoesNotVoidTheRealOne() throws Exception {
        try (var node = new Node("data", 1)) {
            node.save(1, 20);
        }
        assertThatThrownBy(() -> new Node("dtaa", 1)).hasMessageContaining("this node's data is in");
        try (var node = new Node("data", 1)) {
            assertThat(node.store.verdict()).isEqualTo(DiskVerdict.WHOLE);
        }
    }

    @Test
    void anEmptyFolderIsRefusedWhileTheDiskThatItWasOnIsNotMounted() throws Exception {
        Path point = Files.createDirectory(root.resolve("disk")).toRealPath();
        UUID anyBoot = UUID.randomUUID();
        try (var mark = new SharedMemoryMark(root, 7, 1, anyBoot)) {
            mark.noteHome(new SharedMemoryMark.Home(point.resolve("data"), point));
        }
        assertThatThrownBy(() -> new Node("disk/data", 1)).hasMessageContaining("nothing is mounted on " + point);
        assertThat(point).isEmptyDirectory();
        try (var node = new Node("another-disk", 1)) {
            assertThat(node.store.verdict()).isEqualTo(DiskVerdict.EMPTY);
        }
    }

    @Test
    void afterARebootOnlyTheFileSystemTableKnowsOfTheDisk() throws Exception {
        Path point = Files.createDirectory(root.resolve("my disk")).toRealPath();
        Path link = Files.createSymbolicLink(root.resolve("link"), point);
        List<Path> declared = Mounts.declaredIn(
                Files.writeString(
                        root.resolve("fstab"),
                        "#/dev/old " + root + " ext4\n\nUUID=1 / ext4\n/dev/a none swap\n /dev/b\t"
                                + point.toString().replace(" ", "\\040") + "/ xfs nofail 0 2\n"),
                NO_MOUNTS);

        var unmounted = new Mounts(List.of(Path.of("/")), declared);
        assertThat(unmounted.missingAbove(link.resolve("tidepool/n1"), Optional.empty()))
                .hasValue(point);
        assertThat(unmounted.missingAbove(root.resolve("my diskette"), Optional.empty()))
                .isEmpty();
        assertThat(new Mounts(declared, declared).missingAbove(link.resolve("n1"), Optional.empty()))
                .isEmpty();
    }

    @Test
    void marksInTheDataFolderAreRefused() {
        assertThatThrownBy(() -> new Node("", 1)).hasMessageContaining("marks cannot be in the data folder");
    }

    @Test
    void folderOrMarkThatIsInUseOrAnothersIsRefused() throws Exception {
        try (var node = new Node("data", 1)) {
            assertThatThrownBy(() -> new Node("data", 2)).hasMessageContaining("another node is using");
            assertThatThrownBy(() -> new Node("other", 1)).hasMessageContaining("already runs");
            node.save(1, 20);
        }
        assertThatThrownBy(() -> new Node("data", 2)).hasMessageContaining("belongs to node 1");
        try (var node = new Node("data", 1)) {
            assertThat(node.store.get(REPLICAS, 1)).hasSize(20);
        }
    }

    @Test
    void realFailureIsAFaultUntilItIsMended() throws Exception {
        try (var node = new Node("data", 1)) {
            Files.move(root.resolve("data"), root.resolve("gone"));
            var saved = new CompletableFuture<Void>();
            node.save(1, LogStore.MOST_VALUE_BYTES, () -> {});
            node.save(2, LogStore.MOST_VALUE_BYTES, () -> saved.complete(null));
            while (node.call(node.store::fault) == null) {
                Thread.sleep(10);
            }
            assertThat(saved).isNotDone();
            Files.move(root.resolve("gone"), root.resolve("data"));
            saved.get();
        }
        try (var node = new Node("data", 1)) {
            assertThat(node.store.get(REPLICAS, 2)).hasSize(LogStore.MOST_VALUE_BYTES);
        }
    }

    @Test
    void markCountsOnlyDuringTheBootThatSetIt() throws IOException {
        var level = new Mark.Level(5, 4, new LogPoint(10, -1), new LogPoint(20, -2));
        try (var mark = new SharedMemoryMark(root, 7, 1, new UUID(0, 1))) {
            assertThat(mark.read()).isNull();
            mark.set(level);
        }
        try (var mark = new SharedMemoryMark(root, 7, 1, new UUID(0, 1))) {
            assertThat(mark.read()).isEqualTo(level);
        }
        try (var mark = new SharedMemoryMark(root, 7, 1, new UUID(0, 2))) {
            assertThat(mark.read()).isNull();
        }
    }

    /** No time passes here, so only the position in the identity file's time can tell. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatLostItsLastSyncToARestoreInPlaceIsRolledBack(boolean identityIsDamaged) throws Exception {
        Path data = root.resolve("data");
        try (var node = new Node("data", 1)) {
            node.save(1, 10);
        }
        try (var node = new Node("data", 1)) {
            assertThat(node.store.mayBeOld()).isFalse();
            node.save(2, 10);
            copy(data, root.resolve("backup"));
            node.save(3, 10);
        }
        try (var segments = Files.newDirectoryStream(root.resolve("backup"), "segment-*")) {
            for (Path segment : segments) {
                Files.write(data.resolve(segment.getFileName()), Files.readAllBytes(segment));
            }
        }
        if (identityIsDamaged) {
            Path identity = data.resolve(LogStore.IDENTITY_FILE);
            FileTime position = Files.getLastModifiedTime(identity);
            Files.setLastModifiedTime(Files.write(identity, new byte[32]), position);
        }
        Files.delete(DiskStore.markPath(root, 7, 1));
        try (var node = new Node("data", 1)) {
            assertThat(node.store.verdict()).isEqualTo(DiskVerdict.NO_MARK);
            assertThat(node.store.mayBeOld()).isTrue();
            assertThat(node.store.hasLostSyncs()).isTrue();
        }
        // Those starts took the log past the position, and never saved their doubt.
        for (int start = 0; start < 3; start++) {
            try (var node = new Node("data", 1)) {
                assertThat(node.store.mayBeOld()).isTrue();
                assertThat(node.store.hasLostSyncs()).isTrue();
            }
        }
    }

    private static List<Path> filesOf(Path folder, String glob) throws IOException {
        var found = new ArrayList<Path>();
        try (var files = Files.newDirectoryStream(folder, glob)) {
            files.forEach(found::add);
        }
        return found;
    }

    private static void copy(Path from, Path to) throws IOException {
        Files.createDirectory(to);
        try (var files = Files.newDirectoryStream(from)) {
            for (Path file : files) {
                Files.copy(file, to.resolve(file.getFileName()));
            }
        }
    }

    /** A store with a thread as its event loop. */
    private final class Node implements Scheduler, AutoCloseable {
        final ScheduledThreadPoolExecutor loop =
                new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
        final DiskStore opened;
        final LogStore store;

        Node(String folder, int id) throws Exception {
            loop.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
            try {
                opened = call(
                        () -> DiskStore.open(root.resolve(folder), root, 7, id, 0, held -> false, this, loop, () -> 1));
            } catch (Exception refused) {
                loop.shutdown();
                throw refused;
            }
            store = opened.store();
        }

        <T> T call(Callable<T> task) throws Exception {
            return loop.submit(task).get();
        }

        void save(long key, int bytes, Runnable then) {
            soon(() -> {
                store.put(REPLICAS, key, new byte[bytes]);
                store.whenDurable(then);
            });
        }

        void save(long key, int bytes) throws Exception {
            var saved = new CompletableFuture<Void>();
            save(key, bytes, () -> saved.complete(null));
            saved.get();
        }

        @Override
        public long nowNs() {
            return System.nanoTime();
        }

        @Override
        public Timer after(long delayNs, Runnable task) {
            var future = loop.schedule(task, delayNs, NANOSECONDS);
            return () -> future.cancel(false);
        }

        @Override
        public void soon(Runnable task) {
            loop.execute(task);
        }

        @Override
        public void close() throws InterruptedException {
            loop.shutdown();
            assertThat(loop.awaitTermination(60, SECONDS)).isTrue();
            opened.close();
        }
    }
}
