package dev.tidepool.server.disk;

import dev.tidepool.store.DiskException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Names the mount point of a node's disk, in a place that outlasts a reboot and is not on that disk.
 *
 * @param files where it may be, best first
 */
record MountNote(List<Path> files) {
    /** systemd-tmpfiles clears /var/tmp of files whose dates are all 30 days old, so the note is dated this far ahead. */
    private static final Duration DATED_AHEAD = Duration.ofDays(3_650);

    /** Under systemd only the first can be written, and a service's home may be on its data disk. */
    static MountNote of(long cluster, int node) {
        return new MountNote(Stream.of(
                        System.getenv("CACHE_DIRECTORY"),
                        System.getProperty("user.home") + "/.local/state/tidepool",
                        "/var/tmp/tidepool-" + System.getProperty("user.name"))
                .filter(Objects::nonNull)
                .map(folder -> Path.of(folder, String.format("%016x-%s.mount", cluster, node)))
                .filter(Path::isAbsolute)
                .toList());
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
            PrivateFolder.requireOwn(folderOf(file));
            return Optional.of(Path.of(Files.readString(file)));
        } catch (IOException | DiskException | InvalidPathException noneOfOurs) {
            return Optional.empty();
        }
    }

    /** The root is never missing, and a tmpfs holds nothing after a reboot. Neither gets a note. */
    void save(Path point) {
        if (point.getParent() != null && !isInMemory(point) && files.stream().noneMatch(file -> saveIn(file, point))) {
            LoggerFactory.getLogger(MountNote.class)
                    .info("Cannot note the disk of {} in any of {}, so list it in /etc/fstab", point, files);
        }
    }

    private static boolean saveIn(Path file, Path point) {
        Path folder = folderOf(file);
        try {
            if (Mounts.resolved(folder).startsWith(point) || isInMemory(folder)) {
                return false;
            }
            if (!pointIn(file).equals(Optional.of(point))) {
                FileDisk.createDurably(folder);
                PrivateFolder.requireOwn(folder);
                Path next = Files.writeString(Path.of(file + ".new"), point.toString());
                FileDisk.force(next);
                Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
                FileDisk.force(folder);
            }
            Files.setLastModifiedTime(file, FileTime.from(Instant.now().plus(DATED_AHEAD)));
            return true;
        } catch (IOException | DiskException unusable) {
            return false;
        }
    }

    private static boolean isInMemory(Path folder) {
        try {
            return DiskStore.isInMemory(folder);
        } catch (IOException mountIsOutsideAChroot) {
            return false;
        }
    }

    private static Path folderOf(Path file) {
        return Objects.requireNonNull(file.getParent());
    }
}
