package dev.tidepool.server.agent;

import dev.tidepool.server.disk.LockedFile;
import dev.tidepool.server.disk.PrivateFolder;
import dev.tidepool.server.gateway.http.Doorman;
import dev.tidepool.server.gateway.http.HttpServer;
import dev.tidepool.server.gateway.http.Routes;
import dev.tidepool.transport.Daemons;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipalNotFoundException;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The socket's file. Its mode decides who may ask, and its folder's who could pose as the agent. */
final class AgentSocket implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AgentSocket.class);

    /** Linux takes 107 bytes, and the path that is bound first is longer. */
    private static final int MAX_PATH_BYTES = 96;

    private static final int TYPE_BITS = 0170000;
    private static final int SOCKET = 0140000;
    private static final int WRITABLE_BY_OTHERS = 0022;
    private static final int OPEN_TO_OTHERS = 0011;
    private static final int STICKY = 01000;

    /** XFS makes no file unless some hundred KiB are free. */
    private static final int ROOM_BYTES = 1 << 20;

    private static final long CHECK_EVERY_MS = 500;

    private final Path path;
    private final @Nullable String group;
    private final ScheduledExecutorService keeper =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("socket-keeper"));
    private LockedFile lock;
    private @Nullable HttpServer server;
    private @Nullable Object fileKey;
    private volatile @Nullable String problem;

    /** Reserves the path. Throws {@link IllegalArgumentException} if it is not a safe one. */
    AgentSocket(Path wanted, @Nullable String group) throws IOException {
        this.group = group;
        Path absolute = wanted.toAbsolutePath();
        path = safeFolderOf(absolute).resolve(absolute.getFileName());
        if (path.toString().getBytes(StandardCharsets.UTF_8).length > MAX_PATH_BYTES) {
            throw new IllegalArgumentException("a socket's path takes at most " + MAX_PATH_BYTES + " bytes: " + path);
        }
        lock = takeLock();
    }

    /** From now on, the file is made again whenever it is lost. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
    synchronized void serve(Doorman doorman, Routes routes) throws IOException {
        publish(doorman, routes);
        keeper.scheduleWithFixedDelay(
                () -> restoreIfLost(doorman, routes), CHECK_EVERY_MS, CHECK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    Path path() {
        return path;
    }

    /** Why a new caller could not connect, or null. */
    @Nullable
    String problem() {
        return problem;
    }

    @Override
    @SuppressWarnings("try") // The lock is only released.
    public synchronized void close() throws IOException {
        keeper.shutdown();
        try (LockedFile held = lock) {
            if (isInPlace()) {
                Files.deleteIfExists(path);
            }
        } finally {
            if (server != null) {
                server.close();
            }
        }
    }

    /** A new socket has the umask's mode, so it is made where nobody can reach it, and moved once it has its own. */
    private void publish(Doorman doorman, Routes routes) throws IOException {
        Path staging = Path.of(path + ".new");
        Path bound = staging.resolve("s");
        Path room = staging.resolve("room");
        if (!Files.isDirectory(staging, LinkOption.NOFOLLOW_LINKS)) {
            Files.deleteIfExists(staging);
            PrivateFolder.create(staging);
        }
        PrivateFolder.requireOwn(staging);
        Files.setPosixFilePermissions(staging, PosixFilePermissions.fromString("rwx------"));
        Files.deleteIfExists(bound);
        Files.deleteIfExists(room);
        try {
            fileKey = null;
            if (server == null) {
                server = new HttpServer(UnixDomainSocketAddress.of(bound), null, doorman, routes);
            } else {
                server.moveTo(UnixDomainSocketAddress.of(bound));
            }
            if (group != null) {
                giveTo(group, bound);
            }
            Files.setPosixFilePermissions(
                    bound, PosixFilePermissions.fromString(group == null ? "rw-------" : "rw-rw----"));
            fileKey = keyOf(bound);
            Files.move(bound, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(bound);
            reserve(room);
        }
    }

    /** The folder stays, with an inode and blocks for the next socket, as the disk may be full by then. */
    private static void reserve(Path room) {
        try {
            Files.write(room, new byte[ROOM_BYTES]);
        } catch (IOException e) {
            LOG.warn("The next start may find no room for its socket: {}", e.toString());
        }
    }

    /** The folder and the lock may have gone with it, so all is done as at the start. */
    private synchronized void restoreIfLost(Doorman doorman, Routes routes) {
        try {
            if (!keeper.isShutdown() && !isInPlace()) {
                safeFolderOf(path);
                lock.close();
                lock = takeLock();
                publish(doorman, routes);
                LOG.warn("The socket {} was lost, and has been made again", path);
            }
            problem = null;
        } catch (IOException | RuntimeException e) {
            String now = "the socket " + path + " is lost, and cannot be made again: " + e.getMessage();
            if (!now.equals(problem)) {
                LOG.error("No new caller can connect: {}", now);
            }
            problem = now;
        }
    }

    private boolean isInPlace() {
        try {
            return keyOf(path).equals(fileKey);
        } catch (IOException gone) {
            return false;
        }
    }

    private static Object keyOf(Path file) throws IOException {
        return Files.getAttribute(file, "fileKey", LinkOption.NOFOLLOW_LINKS);
    }

    private LockedFile takeLock() throws IOException {
        return LockedFile.open(
                Objects.requireNonNull(path.getParent()), path.getFileName() + ".lock", "another agent serves " + path);
    }

    private Path safeFolderOf(Path socket) throws IOException {
        if (Files.exists(socket, LinkOption.NOFOLLOW_LINKS) && (modeOf(socket) & TYPE_BITS) != SOCKET) {
            throw new IllegalArgumentException(socket + " exists, and is not a socket");
        }
        Path folder = Objects.requireNonNull(socket.getParent());
        Files.createDirectories(
                folder,
                PosixFilePermissions.asFileAttribute(
                        PosixFilePermissions.fromString(group == null ? "rwx------" : "rwx--x--x")));
        folder = folder.toRealPath();
        checkFolders(folder);
        return folder;
    }

    private static void giveTo(String group, Path file) throws IOException {
        try {
            Files.getFileAttributeView(file, PosixFileAttributeView.class)
                    .setGroup(
                            file.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByGroupName(group));
        } catch (UserPrincipalNotFoundException | FileSystemException e) {
            throw new IllegalArgumentException("the agent's user is in no group named " + group, e);
        }
    }

    /** In a sticky folder such as /tmp, others cannot replace an entry, but could take a stopped agent's name. */
    private void checkFolders(Path folder) throws IOException {
        for (Path each = folder; each != null; each = each.getParent()) {
            PrivateFolder.requireOwn(each);
            int mode = modeOf(each);
            if ((mode & WRITABLE_BY_OTHERS) != 0 && (each.equals(folder) || (mode & STICKY) == 0)) {
                throw new IllegalArgumentException("other users can write to " + each
                        + ", and so could put a socket of their own in the agent's place");
            }
            if (group != null && (mode & OPEN_TO_OTHERS) == 0) {
                throw new IllegalArgumentException("the group " + group + " could not reach a socket under " + each);
            }
        }
    }

    private static int modeOf(Path file) throws IOException {
        return (Integer) Files.getAttribute(file, "unix:mode", LinkOption.NOFOLLOW_LINKS);
    }
}
