package dev.tidepool.server.disk;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Names the mount point of a node's disk, in a place that outlasts a reboot and is not on that disk.
 *
 * @param files where it may be, best first
 */
record MountNote(List<Path> files) {
    static final String ENDING = ".mount";

    static MountNote of(long cluster, int node) {
        return new MountNote(NoteFiles.placesOf(String.format("%016x-%s%s", cluster, node, ENDING)));
    }

    /** The files that name a mount point on the way to the folder with nothing mounted on it. */
    List<Path> missingAbove(Path folder, Mounts mounts) throws IOException {
        var found = new ArrayList<Path>();
        for (Path file : files) {
            Optional<Path> point = pointIn(file);
            if (point.isPresent() && mounts.lacks(point.get(), folder)) {
                found.add(file);
            }
        }
        return found;
    }

    static Optional<Path> pointIn(Path file) {
        try {
            return NoteFiles.read(file).map(Path::of);
        } catch (InvalidPathException noneOfOurs) {
            return Optional.empty();
        }
    }

    /** The root is never missing, and a tmpfs holds nothing after a reboot. Neither gets a note. */
    void save(Path point) {
        if (point.getParent() != null
                && !NoteFiles.isInMemory(point)
                && files.stream().noneMatch(file -> NoteFiles.save(file, point.toString(), point))) {
            LoggerFactory.getLogger(MountNote.class)
                    .info("Cannot note the disk of {} in any of {}, so list it in /etc/fstab", point, files);
        }
    }
}
