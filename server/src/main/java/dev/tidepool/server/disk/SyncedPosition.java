package dev.tidepool.server.disk;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tidepool.store.Doubt;
import dev.tidepool.store.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.time.Instant;

/**
 * How far the log was synced, kept as the modification time of the identity file. It is synced after the log and before
 * the replies. That file's contents never differ, so a tool that puts back only contents leaves it ahead of any log that
 * lacks a confirmed change, or erases it. A power cut can only leave it behind. No clock is involved.
 */
final class SyncedPosition {
    /** As microseconds this is in 2001, so a later time is a real one: the file has no position yet. */
    private static final long MOST = 1_000_000_000_000_000L;

    private final Path file;

    SyncedPosition(Path folder) {
        file = folder.resolve(LogStore.IDENTITY_FILE);
    }

    /** Returns once it is on the disk. */
    void save(long position) throws IOException {
        saveIn(file, position);
    }

    static void saveIn(Path file, long position) throws IOException {
        FileTime time = FileTime.from(position, MICROSECONDS);
        Files.getFileAttributeView(file, BasicFileAttributeView.class)
                .setTimes(time, FileTime.from(Instant.now()), null);
        FileDisk.force(file);
    }

    /** Whether the file has a time of its own instead. A write gives it two equal times, whatever the clock says. */
    boolean isErased() throws IOException {
        if (!Files.exists(file)) {
            return false;
        }
        FileTime time = Files.getLastModifiedTime(file);
        return time.to(MICROSECONDS) >= MOST || time.equals(Files.getAttribute(file, "unix:ctime"));
    }

    /** @param looksCopied whether a tool has touched the folder, and so may have given the file a round date, as zip does */
    Doubt judge(long endPosition, boolean looksCopied) {
        boolean mayBeADate = looksCopied && read() % SECONDS.toMicros(1) == 0;
        if (isAheadOf(endPosition) && !mayBeADate) {
            return Doubt.LOST_SYNCS;
        }
        return looksCopied ? Doubt.MAY_BE_OLD : Doubt.NONE;
    }

    boolean isAheadOf(long position) {
        return position < read();
    }

    /** 0 if the file has none. */
    long read() {
        try {
            return Files.exists(file) && !isErased()
                    ? Files.getLastModifiedTime(file).to(MICROSECONDS)
                    : 0;
        } catch (IOException failure) {
            throw FileDisk.explain("read the times of " + file, failure);
        }
    }
}
