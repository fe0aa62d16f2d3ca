package dev.tidepool.transport;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Files that only their owner can read, and that a crash leaves either old or new. */
public final class PrivateFile {
    private static final int WRITERS = 64;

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
        write(file, whole(content), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Like {@link #replace}, but a file that exists keeps its links, owner, group and mode, which its readers rely on. */
    public static void rewrite(Path file, byte[] content) throws IOException {
        syncEntries(putInPlace(file, content));
    }

    /** Returns the folder whose entries have changed. */
    private static Path putInPlace(Path file, byte[] content) throws IOException {
        if (!Files.exists(file)) {
            put(file, whole(content), StandardCopyOption.ATOMIC_MOVE);
            return folderOf(file);
        }
        Path real = file.toRealPath();
        PosixFileAttributes old = Files.readAttributes(real, PosixFileAttributes.class);
        Path draft = real.resolveSibling(".tidepool" + UUID.randomUUID() + ".tmp");
        try {
            put(draft, whole(content));
            shareLike(old, Files.getFileAttributeView(draft, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS));
            Files.move(draft, real, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        return folderOf(real);
    }

    /** Fails rather than lock out the owner or the group, which only root and the owner can avoid. */
    private static void shareLike(PosixFileAttributes old, PosixFileAttributeView draft) throws IOException {
        var mode = EnumSet.of(PosixFilePermission.OWNER_READ);
        mode.addAll(old.permissions());
        mode.removeAll(PosixFilePermissions.fromString("------rwx"));
        if (mode.contains(PosixFilePermission.GROUP_READ)) {
            draft.setGroup(old.group());
        }
        draft.setPermissions(mode);
        if (!draft.getOwner().equals(old.owner())) {
            draft.setOwner(old.owner());
        }
    }

    /** Rewrites many files of one folder, by their names. Syncs that wait together share the journal's commits. */
    public static void rewriteAll(Path folder, Map<String, Supplier<byte[]>> contents) throws IOException {
        var writes = new ArrayList<Callable<Path>>();
        contents.forEach((name, content) -> writes.add(() -> putInPlace(folder.resolve(name), content.get())));
        ExecutorService writers = Executors.newFixedThreadPool(WRITERS);
        var changed = new HashSet<Path>();
        try {
            for (Future<Path> write : writers.invokeAll(writes)) {
                changed.add(write.get());
            }
        } catch (ExecutionException | InterruptedException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } finally {
            writers.shutdownNow();
        }
        for (Path each : changed) {
            syncEntries(each);
        }
    }

    /** Fails if the file exists by the time that it is written. */
    public static <T> T create(Path file, Content<T> content) throws IOException {
        return write(file, content);
    }

    private static Content<Integer> whole(byte[] content) {
        return out -> {
            out.write(content);
            return content.length;
        };
    }

    private static <T> T write(Path file, Content<T> content, CopyOption... move) throws IOException {
        T written = put(file, content, move);
        syncEntries(folderOf(file));
        return written;
    }

    private static <T> T put(Path file, Content<T> content, CopyOption... move) throws IOException {
        Path draft = Files.createTempFile(folderOf(file), ".tidepool", ".tmp"); // Created with mode 0600.
        try (var raw = new FileOutputStream(draft.toFile());
                var out = new BufferedOutputStream(raw)) {
            T written = content.writeTo(out);
            out.flush();
            raw.getFD().sync();
            Files.move(draft, file, move);
            return written;
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Deletes what a crash in mid-write has left. Nobody may be writing in the folder. */
    public static void deleteDrafts(Path folder) throws IOException {
        try (var drafts = Files.newDirectoryStream(folder, ".tidepool*.tmp")) {
            for (Path draft : drafts) {
                Files.delete(draft);
            }
        }
    }

    public static void syncEntries(Path folder) throws IOException {
        try (var entries = FileChannel.open(folder)) {
            entries.force(true);
        }
    }

    private static Path folderOf(Path file) {
        return Objects.requireNonNull(file.toAbsolutePath().getParent());
    }
}
