package dev.tidepool.server.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.tidepool.env.Timeouts;
import dev.tidepool.store.DiskException;
import dev.tidepool.store.LogStore;
import dev.tidepool.transport.Daemons;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Tells a folder that was copied or restored from files. A note in it has a modification time one day before its change
 * time, which no tool can set. A {@code chown} or {@code chmod} moves that too, and counts as a copy, since it would hide
 * one. A snapshot of a whole disk is not noticed.
 *
 * <p>One note is a link, which {@code cp} and {@code tar} make anew even in a restore over the existing files. The other
 * is a file, for tools that skip links. Both are replaced twice a second, and the file has another length each time, so
 * that no tool skips it as unchanged. It is all one hole, so a power cut leaves both valid with no sync.
 *
 * <p>A backup from just before a crash has the very notes that the folder has. Then the log's files show the restore,
 * by their inodes, their times or the {@link SyncedPosition}. See journal/restores-from-files.md.
 */
public final class FolderOrigin implements AutoCloseable {
    private static final String FILE_NOTE = "store.made";
    private static final String LINK_NOTE = "store.link";

    /** It names its own inode and birth time. */
    private static final String NOTE_OF_0_4 = "store.birth";

    /** It names a host, and the inode and change time of the identity file. */
    private static final String NOTE_OF_0_3 = "store.origin";

    private static final Duration BACKDATED = Duration.ofDays(1);

    /** More than it takes to make a note, and less than it takes to stop a node and restore its folder. */
    private static final Duration LATEST = Duration.ofMillis(200);

    private static final int RENEW_EVERY_MS = 500;

    /** A length comes round again after 9 hours, and then for one note. */
    private static final int LONGEST_NOTE = 1 << 16;

    private static final int ROUND_NS = 10_000_000;
    private static final int MOST_TRIES = 5;
    private static final String UNKNOWN = "-";

    private final Path folder;
    private final ScheduledExecutorService renewer =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("folder-origin"));
    private final SegmentList segments;
    private final SyncedPosition position;
    private final Steps steps;
    private int noteLength = ThreadLocalRandom.current().nextInt(LONGEST_NOTE);
    private volatile boolean started;
    private volatile boolean syncsMend;
    private volatile boolean mendingWanted;

    /** Where a test can stall the renewal, and see its syncs. */
    interface Steps {
        default void beforeInstall() {}

        default void afterRename() {}

        default void force(Path path) throws IOException {
            FileDisk.force(path);
        }
    }

    public FolderOrigin(Path folder) {
        this(folder, new Steps() {});
    }

    FolderOrigin(Path folder, Steps steps) {
        this.steps = steps;
        this.folder = folder;
        segments = new SegmentList(folder);
        position = new SyncedPosition(folder);
    }

    public static boolean isCopy(Path folder) {
        try (var origin = new FolderOrigin(folder)) {
            return origin.isCopy();
        }
    }

    /** With coarse times, files that a backup has overwritten can look just as the node left them. */
    static void requireFineTimes(Path folder, Path name) throws IOException {
        if (hasRoundTime(folder)) {
            // That may be chance, or the time of a new file system's root. So the kernel is made to give another.
            Files.delete(Files.createTempFile(folder, "time", null));
            if (hasRoundTime(folder)) {
                throw new DiskException(
                        name + " is on a file system that rounds the times of files, so a restored folder"
                                + " could pass for the node's own. Nothing was changed. Give the node a disk with XFS, Btrfs, or ext4"
                                + " with inodes of 256 bytes");
            }
        }
    }

    private static boolean hasRoundTime(Path folder) throws IOException {
        return ((FileTime) Files.getAttribute(folder, "unix:ctime")).to(TimeUnit.NANOSECONDS) % ROUND_NS == 0;
    }

    /** Whether the files are not those that the node last ran in. Ask before the log is opened. */
    public boolean isCopy() {
        try {
            if (has(NOTE_OF_0_4) && !isOriginalOf04()) {
                return true;
            }
            if (has(FILE_NOTE)) {
                List<FileFacts> found = segments.find();
                return anyNoteWasTouched()
                        || position.isErased()
                        || segments.anyWasReplaced(found)
                        || !touchedAmong(found).isEmpty()
                        || anyWasRewritten(found);
            }
            return !has(NOTE_OF_0_4) && !(has(NOTE_OF_0_3) && isOriginalOf03());
        } catch (IOException failure) {
            throw FileDisk.explain("find out whether " + folder + " is a copy", failure);
        }
    }

    /** Makes the folder pass as the node's own from now on. It does not wait for the disk. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
    public void start() {
        started = true;
        renewer.execute(() -> renew(true, true));
        renewer.scheduleWithFixedDelay(
                () -> renew(false, !syncsMend), RENEW_EVERY_MS, RENEW_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    /**
     * Undoes what a tool has done to the files' times, before a sync can save that. Call it in each sync that has found the
     * log intact. Nothing else then mends, as the touch may be the only sign of a restore. It may wait for the disk.
     *
     * @param stirred the files that a tool may have touched since the last call
     */
    public void mendIfTouched(Set<String> stirred) {
        syncsMend = true;
        try {
            if (started && (mendingWanted || anyWasTouched(stirred))) {
                renew(false, true);
            }
        } catch (IOException fileHasGone) {
            // The next round looks again.
        }
    }

    private boolean anyWasTouched(Set<String> names) throws IOException {
        for (String name : names) {
            if (name.startsWith(LogStore.SEGMENT_PREFIX)
                    && has(name)
                    && wasTouched(folder.resolve(name), Duration.ZERO)) {
                return true;
            }
        }
        return !names.isEmpty() && anyNoteWasTouched();
    }

    @Override
    public void close() {
        if (started) {
            started = false;
            renewer.execute(() -> renew(true, !syncsMend));
        }
        renewer.shutdown();
        try {
            renewer.awaitTermination(Timeouts.USUAL_NS, TimeUnit.NANOSECONDS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void renew(boolean sync, boolean mayMend) {
        Path next = folder.resolve(FILE_NOTE + ".new");
        try {
            List<FileFacts> found = segments.find();
            List<Path> touched = touchedAmong(found);
            mendingWanted = !mayMend
                    && (!touched.isEmpty()
                            || anyNoteWasTouched()
                            || position.isErased()
                            || segments.anyWasReplaced(found));
            if (mendingWanted) {
                return;
            }
            touched.removeIf(segment -> !segment.toFile().setLastModified(System.currentTimeMillis()));
            if (position.isErased()) {
                position.save(0);
            }
            boolean mended = !touched.isEmpty() || anyNoteWasTouched();
            // A second stall inside an install leaves its note spoiled.
            int tries = 0;
            do {
                mended |= renewNotes(next);
            } while (anyNoteWasTouched() && ++tries < MOST_TRIES);
            mended |= tries > 0;
            if (has(NOTE_OF_0_4) && !isOriginalOf04()) {
                Files.delete(folder.resolve(NOTE_OF_0_4));
            }
            segments.renew(found);
            // What touched them may have reached the disk, so the mending must too.
            for (Path segment : touched) {
                steps.force(segment);
            }
            if (sync || mended) {
                steps.force(folder);
            }
        } catch (IOException failure) {
            // The last notes stay, and are still right.
            LoggerFactory.getLogger(FolderOrigin.class).debug("Cannot renew {}: {}", next, failure.toString());
        }
    }

    /** Returns whether a note had to be mended. */
    private boolean renewNotes(Path next) throws IOException {
        Files.deleteIfExists(next);
        noteLength = noteLength % LONGEST_NOTE + 1;
        try (var note = new RandomAccessFile(next.toFile(), "rw")) {
            note.setLength(noteLength);
        }
        boolean mended = install(next, FILE_NOTE);
        mended |= install(Files.createSymbolicLink(next, Path.of(LogStore.IDENTITY_FILE)), LINK_NOTE);
        if (mended) {
            // A link cannot be synced, but a journal saves its times with a later change to the folder.
            Files.delete(Files.createFile(next));
        }
        return mended;
    }

    private boolean anyNoteWasTouched() throws IOException {
        return (has(FILE_NOTE) && !isOriginal(FILE_NOTE)) || (has(LINK_NOTE) && !isOriginal(LINK_NOTE));
    }

    /** Returns whether the rename, which moves the change time, was so slow that the note had to be stamped again. */
    private boolean install(Path next, String note) throws IOException {
        stamp(next);
        steps.beforeInstall();
        Files.move(next, folder.resolve(note), StandardCopyOption.ATOMIC_MOVE);
        steps.afterRename();
        boolean spoiled = !isOriginal(note);
        if (spoiled) {
            stamp(folder.resolve(note));
        }
        return spoiled;
    }

    private static void stamp(Path note) throws IOException {
        FileTime stamp = FileTime.from(time(note, "unix:ctime").minus(BACKDATED));
        Files.getFileAttributeView(note, BasicFileAttributeView.class, NOFOLLOW_LINKS)
                .setTimes(stamp, stamp, null);
    }

    private boolean isOriginal(String name) throws IOException {
        return !wasTouched(folder.resolve(name), BACKDATED);
    }

    /** A node's write gives a file the same two times, whatever the clock says. */
    private static List<Path> touchedAmong(List<FileFacts> segments) {
        var touched = new ArrayList<Path>();
        for (FileFacts segment : segments) {
            if (wasTouched(segment, Duration.ZERO)) {
                touched.add(segment.path());
            }
        }
        return touched;
    }

    private static boolean wasTouched(Path file, Duration backdated) throws IOException {
        return wasTouched(FileFacts.of(file), backdated);
    }

    private static boolean wasTouched(FileFacts file, Duration backdated) {
        return Duration.between(file.modified().plus(backdated), file.changed())
                        .abs()
                        .compareTo(LATEST)
                > 0;
    }

    /**
     * A node's write has its stamp in the segment. A power cut may keep the write's time and lose its bytes, but a file
     * system that saves times so readily has the notes of that moment too.
     */
    private boolean anyWasRewritten(List<FileFacts> found) throws IOException {
        Instant noted = time(folder.resolve(FILE_NOTE), "lastModifiedTime").plus(BACKDATED);
        for (FileFacts segment : found) {
            Instant begun = segment.modified().minus(LATEST);
            if (begun.isAfter(noted.plusMillis(RENEW_EVERY_MS))
                    && WriteStamps.latestIn(segment.path())
                            .filter(begun::isAfter)
                            .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private boolean isOriginalOf04() throws IOException {
        Path note = folder.resolve(NOTE_OF_0_4);
        String[] noted = wordsIn(note);
        Instant born = time(note, "creationTime");
        // Java before 17.0.11 gives the modification time for the birth time, as do file systems that have none.
        return noted.length == 2
                && noted[0].equals(inodeOf(note))
                && (noted[1].equals(FileTime.from(born).toString())
                        || noted[1].equals(UNKNOWN)
                        || born.equals(time(note, "lastModifiedTime")));
    }

    private boolean isOriginalOf03() throws IOException {
        String[] noted = wordsIn(folder.resolve(NOTE_OF_0_3));
        return noted.length == 3 && noted[1].equals(inodeOf(folder.resolve(LogStore.IDENTITY_FILE)));
    }

    private boolean has(String note) {
        return Files.exists(folder.resolve(note), NOFOLLOW_LINKS);
    }

    private static Instant time(Path file, String attribute) throws IOException {
        return ((FileTime) Files.getAttribute(file, attribute, NOFOLLOW_LINKS)).toInstant();
    }

    static String inodeOf(Path file) throws IOException {
        return Files.getAttribute(file, "unix:ino").toString();
    }

    private static String[] wordsIn(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .strip()
                .split(" ", -1);
    }
}
