package dev.tidepool.server.disk;

import dev.tidepool.env.Scheduler;
import dev.tidepool.store.DiskException;
import dev.tidepool.store.LogStore;
import dev.tidepool.transport.KernelRandom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A node's store on the real disk, together with the locks and threads that it holds. */
public final class DiskStore implements AutoCloseable {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    private final LogStore store;
    private final FileDisk disk;
    private final SharedMemoryMark mark;

    private DiskStore(LogStore store, FileDisk disk, SharedMemoryMark mark) {
        this.store = store;
        this.disk = disk;
        this.mark = mark;
    }

    /**
     * Recovers the store and syncs it. Call this on the event loop, or before the loop starts.
     *
     * @param looksCopied what {@link FolderOrigin#isCopy} has said
     * @param loop runs a task on the scheduler's thread; it is called from other threads
     * @param extraSyncMs how much longer each sync takes, to imitate a slow disk; it is called from another thread
     * @throws DiskException if the folder or mark is in use, of another node or version, or cannot be read or written
     */
    public static DiskStore open(
            Path dataDir,
            Path markDir,
            long cluster,
            int node,
            boolean looksCopied,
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
            var mark = new SharedMemoryMark(
                    markDir,
                    cluster,
                    node,
                    UUID.fromString(Files.readString(BOOT_ID).strip()));
            opened.add(mark);
            Mounts mounts = Mounts.ofThisMachine();
            Optional<SharedMemoryMark.Home> lastHome = mark.lastHome();
            if (isEmpty(dataDir)) {
                refuseWrongFolder(dataDir, lastHome);
            }
            MountNote note = MountNote.of(cluster, node);
            refuseMissingDisk(dataDir, lastHome, mounts, markPath(markDir, cluster, node), note);
            var disk = new FileDisk(dataDir, loop, extraSyncMs);
            opened.add(disk);
            var random = new KernelRandom();
            var host = new LogStore.Host(disk, mark, scheduler, random, LogStore.DEFAULT_SEGMENT_BYTES);
            LogStore store = LogStore.open(
                    host,
                    cluster,
                    node,
                    () -> refuseWrongFolder(dataDir, lastHome),
                    end -> looksCopied || new SyncedPosition(dataDir).isAheadOf(end));
            disk.keepIdentity();
            mark.noteHome(new SharedMemoryMark.Home(dataDir.toRealPath(), mounts.holding(dataDir)));
            note.save(mounts.holding(dataDir));
            return new DiskStore(store, disk, mark);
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
        try (mark) {
            disk.close();
        } catch (IOException failure) {
            throw FileDisk.explain("close the store", failure);
        }
    }

    /** A start on an empty folder or an old copy has repair replace the real one's seats. A typo must not do that. */
    private static void refuseWrongFolder(Path dataDir, Optional<SharedMemoryMark.Home> last) {
        if (last.isPresent()
                && !isEmpty(last.get().folder())
                && !isSame(last.get().folder(), dataDir)) {
            throw new DiskException(
                    dataDir + (isEmpty(dataDir) ? " is empty" : " lacks this node's last run")
                            + ", but this node's data is in " + last.get().folder()
                            + ": start it there. Remove that folder to give its data up only if `tidepool what-if` calls this node safe to stop");
        }
    }

    private static boolean isSame(Path folder, Path other) {
        try {
            return Files.isSameFile(folder, other);
        } catch (IOException oneIsMissing) {
            return false;
        }
    }

    /** Nor must a missing mount, which shows an empty folder, or the old one that the disk was mounted over. */
    private static void refuseMissingDisk(
            Path dataDir, Optional<SharedMemoryMark.Home> last, Mounts mounts, Path mark, MountNote note)
            throws IOException {
        // Under systemd, release 0.3.0 noted every folder as its own mount point.
        Optional<Path> lastPoint = last.filter(
                        home -> isEmpty(dataDir) || !home.mountPoint().equals(home.folder()))
                .map(SharedMemoryMark.Home::mountPoint);
        List<Path> notes = note.missingAbove(dataDir, mounts);
        String files = Stream.concat(Stream.of(mark), notes.stream())
                .map(Path::toString)
                .collect(Collectors.joining(" and "));
        Optional<Path> missing = mounts.missingAbove(dataDir, lastPoint)
                .or(() -> notes.stream().findFirst().flatMap(MountNote::pointIn));
        missing.ifPresent(point -> {
            throw new DiskException("nothing is mounted on " + point + ", where /etc/fstab or this node's last run had"
                    + " the disk of " + dataDir + ": mount that disk or a new one. To do without, take it out of"
                    + " /etc/fstab and delete " + files);
        });
    }

    private static boolean isEmpty(Path dataDir) {
        String[] log = dataDir.toFile()
                .list((folder, name) ->
                        name.equals(LogStore.IDENTITY_FILE) || name.startsWith(LogStore.SEGMENT_PREFIX));
        return log == null || log.length == 0;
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
