package dev.tidepool.server.disk;

import dev.tidepool.env.Scheduler;
import dev.tidepool.store.DiskException;
import dev.tidepool.store.LogStore;
import dev.tidepool.transport.KernelRandom;
import dev.tidepool.transport.system.HeldFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A node's store on the real disk, together with the locks and threads that it holds. */
public final class DiskStore implements AutoCloseable {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    private final LogStore store;
    private final FileDisk disk;
    private final SharedMemoryMark mark;
    private final HeldFolder folder;
    private final FolderGuard guard;
    private final boolean knowsOfFounding;

    private DiskStore(
            LogStore store, FileDisk disk, SharedMemoryMark mark, HeldFolder folder, FolderGuard guard, long cluster) {
        knowsOfFounding = guard.wasFounded() || disk.setAside.mayHoldDataOf(cluster);
        this.store = store;
        this.disk = disk;
        this.mark = mark;
        this.folder = folder;
        this.guard = guard;
    }

    /**
     * Recovers the store and syncs it. Call this on the event loop, or before the loop starts.
     *
     * @param generation the {@link VmGeneration}. A mark of another one came back with a snapshot, and proves nothing
     * @param looksCopied is given the locked folder, to ask {@link FolderOrigin#isCopy}
     * @param loop runs a task on the scheduler's thread; it is called from other threads
     * @param extraSyncMs how much longer each sync takes, to imitate a slow disk; it is called from another thread
     * @throws DiskException if the folder or mark is in use, of another node or version, or cannot be read or written
     */
    public static DiskStore open(
            Path dataDir,
            Path markDir,
            long cluster,
            int node,
            long generation,
            Predicate<Path> looksCopied,
            Scheduler scheduler,
            Executor loop,
            IntSupplier extraSyncMs) {
        var opened = new ArrayList<AutoCloseable>();
        try {
            if (markDir.toAbsolutePath()
                    .normalize()
                    .startsWith(dataDir.toAbsolutePath().normalize())) {
                throw new DiskException(
                        "the marks cannot be in the data folder: an old copy of both would pass as new");
            }
            UUID boot = UUID.fromString(Files.readString(BOOT_ID).strip());
            var mark = new SharedMemoryMark(
                    markDir,
                    cluster,
                    node,
                    new UUID(boot.getMostSignificantBits(), boot.getLeastSignificantBits() ^ generation));
            opened.add(mark);
            Path markFile = markPath(markDir, cluster, node);
            var guard = new FolderGuard(
                    dataDir, markFile, mark.lastHome(), MountNote.of(cluster, node), LastRun.placesBeside(markFile));
            if (!Files.isDirectory(dataDir)) {
                guard.refuseWrongPlace(Mounts.ofThisMachine(dataDir));
                FileDisk.createDurably(dataDir.toAbsolutePath());
            }
            var folder = new HeldFolder(dataDir);
            opened.add(folder);
            Mounts mounts = Mounts.ofThisMachine(dataDir);
            Path realDir = dataDir.toRealPath();
            guard.refuseWrongPlace(mounts);
            folder.requireInPlace();
            FolderOrigin.requireFineTimes(folder.path(), dataDir);
            var disk = new FileDisk(folder.path(), loop, extraSyncMs);
            opened.add(0, disk);
            boolean copied = looksCopied.test(folder.path());
            var host = new LogStore.Host(disk, mark, scheduler, new KernelRandom(), LogStore.DEFAULT_SEGMENT_BYTES);
            LogStore store =
                    LogStore.open(host, cluster, node, () -> guard.refuseIfDataIsKnown(mounts), (logId, end) -> {
                        try {
                            guard.refuseOutdated(logId, end, mounts);
                            return new SyncedPosition(folder.path()).judge(end, copied);
                        } catch (IOException failure) {
                            throw FileDisk.explain("judge " + dataDir, failure);
                        }
                    });
            PrivateFolder.restrict(folder);
            disk.keepIdentity();
            disk.confirmOnlyIf(folder::requireInPlace);
            mark.noteHome(new SharedMemoryMark.Home(realDir, mounts.holding(realDir)));
            guard.noteStart(realDir, store.logId(), store.position(), mounts);
            return new DiskStore(store, disk, mark, folder, guard, cluster);
        } catch (IOException failure) {
            throw closing(opened, FileDisk.explain("open the store in " + dataDir, failure));
        } catch (DiskException failure) {
            throw closing(opened, failure);
        }
    }

    /** In shared memory, with a folder for each user. */
    public static Path defaultMarkDir() {
        return Path.of("/dev/shm", "tidepool-" + System.getProperty("user.name"));
    }

    /** Whether the folder is on a tmpfs, or would be once it is made. */
    public static boolean isInMemory(Path folder) throws IOException {
        return Files.getFileStore(Mounts.existingPartOf(folder)).type().equals("tmpfs");
    }

    /** Deleting this file while the node is down has the effect of a reboot. */
    public static Path markPath(Path markDir, long cluster, int node) {
        return markDir.resolve(SharedMemoryMark.fileName(cluster, node));
    }

    /** Deletes all that the machine remembers of a node whose data was erased on purpose. */
    public static void forget(Path markDir, long cluster, int node) throws IOException {
        Files.deleteIfExists(markPath(markDir, cluster, node));
        notesOf(markDir, cluster, node).forEach(note -> note.toFile().delete());
    }

    /** The files in which the machine may remember a node over a reboot. */
    public static List<Path> notesOf(Path markDir, long cluster, int node) {
        return Stream.concat(
                        MountNote.of(cluster, node).files().stream(),
                        LastRun.placesBeside(markPath(markDir, cluster, node)).stream())
                .toList();
    }

    /** All else that the node keeps in its folder goes through this too. */
    public HeldFolder folder() {
        return folder;
    }

    /** Whether an earlier run on this machine had the roster, or left data that was set aside. */
    public boolean knowsOfFounding() {
        return knowsOfFounding;
    }

    /** Has the machine remember how far the node has come. It may wait for a disk. */
    public void noteProgress(boolean hasRoster, boolean hasAllSeats) {
        guard.noteProgress(hasRoster, hasAllSeats);
    }

    public LogStore store() {
        return store;
    }

    /** The task runs on the thread that syncs. A sync of the log's position may save the times of all other files too. */
    public void beforeTimesAreSynced(Consumer<Set<String>> task) {
        disk.beforeTimesAreSynced(task);
    }

    public SetAside setAside() {
        return disk.setAside;
    }

    /** Frees the folder and the mark, once the loop has stopped. As in a crash, unwritten changes are lost. */
    @Override
    public void close() {
        try (mark;
                folder) {
            disk.close();
            guard.noteStop(disk.syncedPosition());
        } catch (IOException failure) {
            throw FileDisk.explain("close the store", failure);
        }
    }

    private static DiskException closing(List<AutoCloseable> opened, DiskException failure) {
        for (AutoCloseable resource : opened) {
            try {
                resource.close();
            } catch (Exception alsoFailed) {
                failure.addSuppressed(alsoFailed);
            }
        }
        return failure;
    }
}
