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
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Files that only their owner can read, and that a crash leaves either old or new. */
public final class PrivateFile {
    private PrivateFile() {}

    /** Writes a file's bytes, and tells what it wrote. */
    public interface Content<T> {
        T writeTo(OutputStream out) throws IOException;
    }

    /**
     * Reads a secret, unless every user of the machine can read or change it. A group may, since that is how a secret
     * is shared with a service's user, and how Kubernetes mounts one for a pod that is not root.
     */
    public static String readSecret(Path file) throws IOException {
        Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file);
        if (mode.contains(PosixFilePermission.OTHERS_READ) || mode.contains(PosixFilePermission.OTHERS_WRITE)) {
            throw new IOException(file + " holds a secret, but is open to every user of this machine ("
                    + PosixFilePermissions.toString(mode) + "). Run `chmod o-rwx` on it; its owner and group may keep"
                    + " their access. For a Kubernetes secret, set `defaultMode: 0440` and the pod's `fsGroup`");
        }
        return Files.readString(file);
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
