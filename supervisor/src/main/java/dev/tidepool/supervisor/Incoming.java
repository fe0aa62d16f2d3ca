package dev.tidepool.supervisor;

import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * What is done to the subfolder in which a new copy arrives beside a former one. The driver is only given another
 * folder, so every driver keeps the former blocks until their replacement is whole.
 */
enum Incoming {
    /** Makes it, empty. */
    OPEN,

    /** Moves its files into the place of the former ones, which go to the trash. The driver still has them open, so their old paths go on leading to them. */
    KEEP,

    /** Removes it, once the driver is fenced. */
    CLEAR;

    static final String FOLDER = "incoming";

    /** Its name while its files move, so that a crash leaves no mixture of two copies. */
    private static final String ARRIVED = "arrived";

    /** Where the former files gather meanwhile. */
    private static final String FORMER = ".former";

    /** It may leave the folder where it is. */
    interface Keeper {
        void keep(Path former) throws IOException;
    }

    void applyIn(Path volume, Keeper trash) throws IOException {
        Path incoming = volume.resolve(FOLDER);
        if (this == KEEP) {
            Files.createDirectories(volume.resolve(FORMER)); // A full disk must fail before the step that counts.
            Files.move(incoming, volume.resolve(ARRIVED), StandardCopyOption.ATOMIC_MOVE);
            Files.deleteIfExists(volume.resolve(RawImage.MARK)); // It is of the former image.
            PrivateFile.syncEntries(volume);
        }
        finishMove(volume);
        if (Files.exists(volume.resolve(FORMER))) {
            trash.keep(volume.resolve(FORMER));
            delete(volume.resolve(FORMER));
        }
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
        Path former = Files.createDirectories(volume.resolve(FORMER));
        for (Path file : VolumeFolders.filesIn(arrived)) {
            Path place = volume.resolve(file.getFileName());
            if (Files.exists(place, LinkOption.NOFOLLOW_LINKS)) {
                Files.move(place, former.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
            Files.move(file, place, StandardCopyOption.ATOMIC_MOVE);
        }
        noteState(volume, former);
        PrivateFile.syncEntries(volume);
        Files.delete(arrived);
    }

    /** It only helps an operator choose, so a full disk may refuse it. */
    private static void noteState(Path volume, Path former) {
        try {
            Files.copy(
                    volume.resolve(VolumeFolders.STATE),
                    former.resolve(VolumeFolders.STATE),
                    StandardCopyOption.REPLACE_EXISTING);
        } catch (IOException e) {
            LoggerFactory.getLogger(Incoming.class).debug("Former blocks go without their state", e);
        }
    }

    static void delete(Path tree) throws IOException {
        if (Files.exists(tree, LinkOption.NOFOLLOW_LINKS)) {
            try (Stream<Path> paths = Files.walk(tree)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }
}
