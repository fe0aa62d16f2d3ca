package dev.tidepool.transport.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tidepool.transport.Daemons;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * The folder that a name led to when it was opened. A mount or a move can follow any check of the name, so a process
 * judges, locks, reads and writes its folder only through {@link #path}. Any thread may use it.
 */
public final class HeldFolder implements AutoCloseable {
    private static final int LOOK_EVERY_MS = 250;
    private static final Map<String, String> NAMES_BY_PATH = new ConcurrentHashMap<>();

    private final Path name;
    private final FolderHandle handle;
    private final Object inode;
    private final ScheduledExecutorService watcher =
            Executors.newSingleThreadScheduledExecutor(Daemons.named("folder-watch"));

    /** The folder must exist. */
    public HeldFolder(Path name) throws IOException {
        this.name = name;
        handle = new FolderHandle(name);
        inode = inodeAt(path());
        NAMES_BY_PATH.put(path().toString(), name.toString());
    }

    /** What the operator calls it. It is for messages only. */
    public Path name() {
        return name;
    }

    /** Leads to this folder until it is closed, and then nowhere. {@code toRealPath} would turn it back into a name. */
    public Path path() {
        return handle.path();
    }

    /** A message with each held folder's name in place of its {@link #path}. */
    public static String withNames(String message) {
        String named = message;
        for (Map.Entry<String, String> folder : NAMES_BY_PATH.entrySet()) {
            named = named.replace(folder.getKey(), folder.getValue());
        }
        return named;
    }

    /** Call it between a write and its confirmation, since the next start will go by the name. */
    public void requireInPlace() throws IOException {
        try {
            if (!inode.equals(inodeAt(name))) {
                throw new IOException(replacement());
            }
        } catch (NoSuchFileException gone) {
            throw new IOException(name + " has been unmounted, moved or deleted", gone);
        }
    }

    /**
     * Tells the listener once, on another thread, when the name leads to another folder, which only a new start can judge.
     * It keeps quiet if this folder was deleted, as the process's memory is then all that is left of it.
     */
    public void whenReplaced(Consumer<String> listener) {
        Runnable look = () -> {
            if (isReplaced()) {
                watcher.shutdown();
                listener.accept(replacement());
            }
        };
        var unused = watcher.scheduleWithFixedDelay(look, 0, LOOK_EVERY_MS, MILLISECONDS);
    }

    @Override
    public void close() throws IOException {
        watcher.shutdown();
        handle.close();
    }

    private boolean isReplaced() {
        try {
            return !inode.equals(inodeAt(name)) && (int) Files.getAttribute(path(), "unix:nlink") > 0;
        } catch (IOException noOtherFolder) {
            return false;
        }
    }

    private String replacement() {
        return name + " is no longer the folder that this process started on: a disk was mounted or unmounted there,"
                + " or the folder was replaced. Nothing was written to the new one, which takes a restart";
    }

    /** With its device. No other folder can get it while this one is open. */
    public static Object inodeAt(Path folder) throws IOException {
        return Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
    }
}
