package dev.tidepool.server.disk;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.tidepool.store.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.time.Instant;

/**
 * How far the log was synced, kept as the modification time of the identity file. That file's contents never differ, so a
 * tool that puts back only contents leaves it ahead of the log. A power cut can only leave it behind. No clock is involved.
 */
final class SyncedPosition {
    /** As microseconds this is in 2001, so a later time is a real one: the file has no position yet. */
    private static final long MOST = 1_000_000_000_000_000L;

    private final Path file;

    SyncedPosition(Path folder) {
        file = folder.resolve(LogStore.IDENTITY_FILE);
    }

    void set(long position) throws IOException {
        FileTime time = FileTime.from(position, MICROSECONDS);
        Files.getFileAttributeView(file, BasicFileAttributeView.class)
                .setTimes(time, FileTime.from(Instant.now()), null);
    }

    void sync() throws IOException {
        FileDisk.force(file);
    }

    boolean isAheadOf(long position) throws IOException {
        long noted = Files.getLastModifiedTime(file).to(MICROSECONDS);
        return position < noted && noted < MOST;
    }
}
