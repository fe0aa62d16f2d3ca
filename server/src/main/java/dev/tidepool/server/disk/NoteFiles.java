package dev.tidepool.server.disk;

import dev.tidepool.store.DiskException;
import java.io.IOException;
import java.nio.file.Files;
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

/** The small files in which a machine remembers its nodes over a reboot, apart from their data. */
final class NoteFiles {
    /** systemd-tmpfiles clears /var/tmp of files whose dates are all 30 days old, so a note is dated this far ahead. */
    private static final Duration DATED_AHEAD = Duration.ofDays(3_650);

    private NoteFiles() {}

    /** Where a note may be, best first. Under systemd only the first can be written, and a home may be on a data disk. */
    static List<Path> placesOf(String name) {
        return Stream.of(
                        System.getenv("CACHE_DIRECTORY"),
                        System.getProperty("user.home") + "/.local/state/tidepool",
                        "/var/tmp/tidepool-" + System.getProperty("user.name"))
                .filter(Objects::nonNull)
                .map(folder -> Path.of(folder, name))
                .filter(Path::isAbsolute)
                .toList();
    }

    /** Those of every node and cluster. */
    static List<Path> endingIn(String ending) {
        var found = new ArrayList<Path>();
        for (Path folder : placesOf("")) {
            String[] names = folder.toFile().list((in, name) -> name.endsWith(ending));
            Stream.ofNullable(names).flatMap(Stream::of).sorted().forEach(name -> found.add(folder.resolve(name)));
        }
        return found;
    }

    static Optional<String> read(Path file) {
        try {
            PrivateFolder.requireOwn(folderOf(file));
            return Optional.of(Files.readString(file));
        } catch (IOException | DiskException noneOfOurs) {
            return Optional.empty();
        }
    }

    /** Returns false if the file cannot be written, is in memory, or would vanish along with {@code guarded}. */
    static boolean save(Path file, String text, Path guarded) {
        Path folder = folderOf(file);
        try {
            if (Mounts.resolved(folder).startsWith(guarded) || isInMemory(folder)) {
                return false;
            }
            if (!read(file).equals(Optional.of(text))) {
                FileDisk.createDurably(folder);
                PrivateFolder.requireOwn(folder);
                Path next = Files.writeString(Path.of(file + ".new"), text);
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

    static boolean isInMemory(Path folder) {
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
