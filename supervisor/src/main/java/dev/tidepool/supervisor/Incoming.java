package dev.tidepool.supervisor;

import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * What is done to the subfolder in which a new copy arrives beside a former one. The driver is only given another
 * folder, so every driver keeps the former blocks until their replacement is whole.
 */
enum Incoming {
    /** Makes it, empty. */
    OPEN,

    /** Moves its files over the former ones. The driver still has them open, so their old paths go on leading to them. */
    KEEP,

    /** Removes it, once the driver is fenced. */
    CLEAR;

    static final String FOLDER = "incoming";

    /** Its name while its files move, so that a crash leaves no mixture of two copies. */
    private static final String ARRIVED = "arrived";

    void applyIn(Path volume) throws IOException {
        Path incoming = volume.resolve(FOLDER);
        if (this == KEEP) {
            Files.move(incoming, volume.resolve(ARRIVED), StandardCopyOption.ATOMIC_MOVE);
            Files.deleteIfExists(volume.resolve(RawImage.MARK)); // It is of the former image.
            PrivateFile.syncEntries(volume);
        }
        finishMove(volume);
        delete(incoming);
        if (this == KEEP) {
            Files.createSymbolicLink(incoming, Path.of("."));
        } else if (this == OPEN) {
            Files.createDirectories(incoming);
        }
    }

    private static void finishMove(Path volume) throws IOException {
        Path arrived = volume.resolve(ARRIVED);
        if (!Files.exists(arrived)) {
            return;
        }
        try (Stream<Path> files = Files.list(arrived)) {
            for (Path file : files.toList()) {
                Path former = volume.resolve(file.getFileName());
                if (Files.isDirectory(former, LinkOption.NOFOLLOW_LINKS)) {
                    delete(former);
                }
                Files.move(file, former, StandardCopyOption.ATOMIC_MOVE);
            }
        }
        PrivateFile.syncEntries(volume);
        Files.delete(arrived);
    }

    private static void delete(Path tree) throws IOException {
        if (Files.exists(tree, LinkOption.NOFOLLOW_LINKS)) {
            try (Stream<Path> paths = Files.walk(tree)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }
}
