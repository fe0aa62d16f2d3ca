package dev.tidepool.transport;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Files that only their owner can read, and that a crash leaves either old or new. */
public final class PrivateFile {
    private PrivateFile() {}

    /** Writes a file's bytes, and tells what it wrote. */
    public interface Content<T> {
        T writeTo(OutputStream out) throws IOException;
    }

    public static void replace(Path file, byte[] content) throws IOException {
        Content<Integer> whole = out -> {
            out.write(content);
            return content.length;
        };
        write(file, whole, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Fails if the file exists by the time that it is written. */
    public static <T> T create(Path file, Content<T> content) throws IOException {
        return write(file, content);
    }

    private static <T> T write(Path file, Content<T> content, CopyOption... move) throws IOException {
        Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
        Path draft = Files.createTempFile(folder, ".tidepool", ".tmp"); // Created with mode 0600.
        try (var raw = new FileOutputStream(draft.toFile());
                var out = new BufferedOutputStream(raw);
                var entries = FileChannel.open(folder)) {
            T written = content.writeTo(out);
            out.flush();
            raw.getFD().sync();
            Files.move(draft, file, move);
            entries.force(true);
            return written;
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
