package dev.tidepool.server.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import dev.tidepool.store.LogStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Tells a folder that was copied or restored from files. A note in it names its own inode and birth time, which no copy
 * keeps and no {@code chmod} changes. The note is made anew at each start and stop and every minute, so even a restore
 * that writes into the existing files brings back one that names another. A snapshot of a whole disk is not noticed.
 */
public final class FolderOrigin implements AutoCloseable {
    private static final String NOTE = "store.birth";

    /** Releases up to 0.3.0 noted a host, and the inode and change time of the identity file. */
    private static final String EARLIER_NOTE = "store.origin";

    private static final int RENEW_EVERY_SECONDS = 60;
    private static final int CLOSE_WITHIN_SECONDS = 2;
    private static final String UNKNOWN = "-";

    private final Path folder;
    private final ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor(task -> {
        var thread = new Thread(task, "folder-origin");
        thread.setDaemon(true);
        return thread;
    });
    private volatile boolean started;

    public FolderOrigin(Path folder) {
        this.folder = folder;
    }

    /** Whether the files are not those that the node last ran in. It reads the disk. */
    public boolean isCopy() {
        Path note = folder.resolve(NOTE);
        Path earlier = folder.resolve(EARLIER_NOTE);
        try {
            if (Files.exists(note)) {
                String[] noted = wordsIn(note);
                String born = birthOf(note);
                return noted.length != 2
                        || !noted[0].equals(inodeOf(note))
                        || !(noted[1].equals(born) || noted[1].equals(UNKNOWN) || born.equals(UNKNOWN));
            }
            String[] noted = Files.exists(earlier) ? wordsIn(earlier) : new String[0];
            return noted.length != 3 || !noted[1].equals(inodeOf(folder.resolve(LogStore.IDENTITY_FILE)));
        } catch (IOException failure) {
            throw FileDisk.explain("find out whether " + folder + " is a copy", failure);
        }
    }

    /** Makes the folder pass as the node's own from now on. It does not wait for the disk. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
    public void start() {
        started = true;
        renewer.scheduleWithFixedDelay(this::renew, 0, RENEW_EVERY_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        if (started) {
            started = false;
            renewer.execute(this::renew);
        }
        renewer.shutdown();
        try {
            renewer.awaitTermination(CLOSE_WITHIN_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private void renew() {
        Path next = folder.resolve(NOTE + ".new");
        try {
            Files.deleteIfExists(next);
            Files.write(next, new byte[0], CREATE_NEW);
            backdate(next);
            Files.writeString(next, inodeOf(next) + " " + birthOf(next) + "\n", StandardOpenOption.WRITE, SYNC);
            backdate(next);
            Files.move(next, folder.resolve(NOTE), StandardCopyOption.ATOMIC_MOVE);
            FileDisk.syncFolder(folder);
        } catch (IOException failure) {
            // The last note stays, and is still right.
            LoggerFactory.getLogger(FolderOrigin.class).debug("Cannot renew {}: {}", next, failure.toString());
        }
    }

    /** Where there is no birth time Java gives the time of the last change, so the two must differ to tell. */
    private static void backdate(Path file) throws IOException {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(RENEW_EVERY_SECONDS)));
    }

    private static String birthOf(Path file) throws IOException {
        Object born = Files.getAttribute(file, "creationTime");
        return born.equals(Files.getLastModifiedTime(file)) ? UNKNOWN : born.toString();
    }

    private static String inodeOf(Path file) throws IOException {
        return Files.getAttribute(file, "unix:ino").toString();
    }

    private static String[] wordsIn(Path file) throws IOException {
        return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
                .strip()
                .split(" ", -1);
    }
}
