package dev.tidepool.server.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * A disk that should hold a path, and is not mounted. The path then shows nothing, or what the disk was mounted over.
 *
 * @param notes the files that remember the disk
 */
public record MissingDisk(Path path, Path point, List<Path> notes) {
    /** By /etc/fstab and the notes of all this user's nodes. It is for a file that seems not to exist yet. */
    public static Optional<MissingDisk> above(Path path) throws IOException {
        var mountNotes = new MountNote(NoteFiles.endingIn(MountNote.ENDING));
        return above(
                path,
                true,
                Mounts.ofThisMachine(path),
                Optional.empty(),
                mountNotes,
                NoteFiles.endingIn(LastRun.ENDING));
    }

    static Optional<MissingDisk> above(
            Path path, boolean isEmpty, Mounts mounts, Optional<Path> lastPoint, MountNote mountNote, List<Path> runs)
            throws IOException {
        var notes = new ArrayList<>(mountNote.missingAbove(path, mounts));
        Optional<Path> point = mounts.missingAbove(path, lastPoint)
                .or(() -> notes.stream().findFirst().flatMap(MountNote::pointIn));
        for (Path file : runs) {
            Optional<LastRun> run = LastRun.in(file);
            if (run.isPresent() && run.get().isBoundElsewhere(path, isEmpty, mounts)) {
                notes.add(file);
                point = run.map(LastRun::point);
            }
        }
        return point.map(found -> new MissingDisk(path, found, notes));
    }

    /** It ends in the names of the files to delete. */
    public String explain(Path... furtherNotes) {
        var files = new ArrayList<>(List.of(furtherNotes));
        files.addAll(notes);
        return "nothing is mounted on " + point
                + ", or on what is bound to it, where /etc/fstab or a node's last run had"
                + " the disk of " + path + ": mount that disk or a new one. To do without, take it out of /etc/fstab"
                + (files.isEmpty()
                        ? ""
                        : files.stream().map(Path::toString).collect(Collectors.joining(" and ", " and delete ", "")));
    }
}
