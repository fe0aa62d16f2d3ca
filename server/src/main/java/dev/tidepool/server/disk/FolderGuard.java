package dev.tidepool.server.disk;

import dev.tidepool.store.DiskException;
import dev.tidepool.store.FolderOwner;
import dev.tidepool.store.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from starting on the wrong folder, by what its machine remembers of its last run. Such a start gives up the
 * right folder's seats, which no typo or missing mount may do.
 */
final class FolderGuard {
    private final Path dataDir;
    private final Path mark;
    private final Optional<SharedMemoryMark.Home> marked;
    private final MountNote mountNote;
    private final List<Path> runNotes;
    private final Optional<LastRun> last;
    private @Nullable LastRun running;
    private boolean saved;

    /** @param marked what the mark says, which a reboot erases */
    FolderGuard(
            Path dataDir, Path mark, Optional<SharedMemoryMark.Home> marked, MountNote mountNote, List<Path> runNotes) {
        this.dataDir = dataDir;
        this.mark = mark;
        this.marked = marked;
        this.mountNote = mountNote;
        this.runNotes = runNotes;
        last = runNotes.stream().flatMap(file -> LastRun.in(file).stream()).findFirst();
    }

    /** All that can be told before the log is read. */
    void refuseWrongPlace(Mounts mounts) throws IOException {
        boolean isEmpty = isEmpty(dataDir);
        if (isEmpty) {
            refuseIfDataIsKnown(mounts);
        }
        // Under systemd, release 0.3.0 noted every folder as its own mount point.
        Optional<Path> lastPoint = marked.filter(
                        home -> isEmpty || !home.mountPoint().equals(home.folder()))
                .map(SharedMemoryMark.Home::mountPoint);
        Optional<MissingDisk> missing = MissingDisk.above(dataDir, isEmpty, mounts, lastPoint, mountNote, runNotes);
        if (missing.isPresent()) {
            throw new DiskException(missing.get().explain(mark));
        }
    }

    /** Refuses an earlier state of the last run's log, and a log whose seats that one has taken over. */
    void refuseOutdated(long logId, long endPosition, Mounts mounts) throws IOException {
        Optional<Path> other = otherFolderWithData();
        if (other.isPresent()
                && logIn(other.get()).equals(OptionalLong.of(logId))
                && new SyncedPosition(other.get()).isAheadOf(endPosition)) {
            refuseIfDataIsElsewhere();
        }
        if (last.isPresent()
                && last.get().logId() == logId
                && endPosition < last.get().position()) {
            refuseIfDataIsElsewhere();
            refuseIfDataIsCovered(mounts);
        }
        if (last.isPresent() && last.get().seated() && last.get().logId() != logId) {
            refuseIfDataIsKnown(mounts);
        }
    }

    /** For a folder that lacks the last run. */
    void refuseIfDataIsKnown(Mounts mounts) {
        refuseIfDataIsElsewhere();
        if (last.isPresent() && last.get().seated()) {
            try {
                refuseIfDataIsCovered(mounts);
            } catch (IOException failure) {
                throw FileDisk.explain("judge " + dataDir, failure);
            }
        }
    }

    private void refuseIfDataIsElsewhere() {
        Optional<Path> other = otherFolderWithData();
        if (other.isPresent()) {
            throw refusal("in " + other.get() + ": start it there");
        }
    }

    private void refuseIfDataIsCovered(Mounts mounts) throws IOException {
        if (last.isPresent() && last.get().isCovered(mounts)) {
            throw refusal("beneath the disk that is now mounted on "
                    + mounts.holding(last.get().folder()) + ": unmount that one");
        }
    }

    private DiskException refusal(String where) {
        return new DiskException(dataDir + (isEmpty(dataDir) ? " is empty" : " lacks this node's last run")
                + ", but this node's data is " + where
                + ". To give that data up, take one machine at a time, and only if"
                + " `tidepool what-if` calls it safe to stop or cells are lost without this folder: delete "
                + Stream.concat(Stream.of(mark), runNotes.stream().filter(Files::exists))
                        .map(Path::toString)
                        .collect(Collectors.joining(" and ")));
    }

    synchronized void noteStart(Path folder, long logId, long position, Mounts mounts) throws IOException {
        Path point = mounts.holding(folder);
        mountNote.save(point);
        running = new LastRun(
                folder,
                point,
                mounts.rootAt(point),
                mounts.countAbove(folder),
                logId,
                position,
                wasFounded(),
                last.filter(run -> run.seated() && run.logId() == logId).isPresent());
        noteProgress(false, false);
        if (!saved) {
            LoggerFactory.getLogger(FolderGuard.class)
                    .warn("Cannot write any of {}, so after a reboot a wrong folder may pass for the node's", runNotes);
        }
    }

    /** Whether an earlier run on this machine had the roster. */
    boolean wasFounded() {
        return last.filter(LastRun::founded).isPresent();
    }

    /** It waits for the system's disk if there is news. */
    synchronized void noteProgress(boolean hasRoster, boolean hasAllSeats) {
        LastRun now = Objects.requireNonNull(running).having(hasRoster, hasAllSeats);
        if (!saved || !now.equals(running)) {
            running = now;
            saved = saveOutside(now.point(), now) || saveOutside(now.folder(), now);
        }
    }

    synchronized void noteStop(long syncedPosition) {
        running = Objects.requireNonNull(running).at(syncedPosition);
        saved = false;
        noteProgress(false, false);
    }

    private boolean saveOutside(Path guarded, LastRun run) {
        for (Path file : runNotes) {
            if (NoteFiles.save(file, run.encode(), guarded)) {
                runNotes.stream()
                        .filter(outdated -> !isSame(outdated, file))
                        .forEach(outdated -> outdated.toFile().delete());
                return true;
            }
        }
        return false;
    }

    private Optional<Path> otherFolderWithData() {
        return marked.map(SharedMemoryMark.Home::folder)
                .or(() -> last.map(LastRun::folder))
                .filter(folder -> !isEmpty(folder) && !isSame(folder, dataDir));
    }

    private static OptionalLong logIn(Path folder) {
        try {
            return FolderOwner.logOf(Files.readAllBytes(folder.resolve(LogStore.IDENTITY_FILE)));
        } catch (IOException unreadable) {
            return OptionalLong.empty();
        }
    }

    private static boolean isSame(Path file, Path other) {
        try {
            return Files.isSameFile(file, other);
        } catch (IOException oneIsMissing) {
            return false;
        }
    }

    private static boolean isEmpty(Path folder) {
        String[] log = folder.toFile()
                .list((in, name) -> name.equals(LogStore.IDENTITY_FILE) || name.startsWith(LogStore.SEGMENT_PREFIX));
        return log == null || log.length == 0;
    }
}
