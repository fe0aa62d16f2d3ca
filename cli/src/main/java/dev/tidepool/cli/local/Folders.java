package dev.tidepool.cli.local;

import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Whole-folder operations. */
public final class Folders {
    private Folders() {}

    public static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            List<Path> parentsFirst = walk(folder);
            for (int i = parentsFirst.size() - 1; i >= 0; i--) {
                Files.delete(parentsFirst.get(i));
            }
        }
    }

    /** Makes {@code to} a copy of {@code from}, whatever it held. */
    public static void replace(Path to, Path from) throws IOException {
        delete(to);
        for (Path path : walk(from)) {
            Files.copy(path, to.resolve(from.relativize(path)));
        }
    }

    /** Writes a file that a power cut leaves either old or new. */
    public static void writeWhole(Path file, Consumer<Path> writer) throws IOException {
        Path draft = Path.of(file + ".draft");
        writer.accept(draft);
        PrivateFile.replace(file, Files.readAllBytes(draft));
        Files.delete(draft);
    }

    private static List<Path> walk(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.toList();
        }
    }
}
