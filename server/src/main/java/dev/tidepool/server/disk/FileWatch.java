package dev.tidepool.server.disk;

import dev.tidepool.store.LogStore;
import dev.tidepool.store.LostFileException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the segments that another program has deleted or replaced. Writes to such a file still succeed, but no start
 * would read them. It belongs to the thread that syncs.
 */
final class FileWatch implements AutoCloseable {
    /** A second change within one tick of the file system's clock leaves the folder's time as it is. */
    private static final Duration CLOCK_TICK = Duration.ofMillis(20);

    private final Path folder;
    private final Map<String, Inode> inodes = new HashMap<>();
    private @Nullable FileTime checkedAt;

    /** It is kept open, or the file system could give its number to the file that replaces it. */
    private record Inode(Object number, FileChannel pin) {}

    FileWatch(Path folder) {
        this.folder = folder;
    }

    /** Passes over other files than segments. */
    void watch(String name) throws IOException {
        if (name.startsWith(LogStore.SEGMENT_PREFIX) && !inodes.containsKey(name)) {
            inodes.put(name, new Inode(inodeOf(name), FileChannel.open(folder.resolve(name))));
            checkedAt = null;
        }
    }

    void forget(String name) throws IOException {
        Inode inode = inodes.remove(name);
        if (inode != null) {
            inode.pin.close();
        }
    }

    @Override
    public void close() throws IOException {
        for (String name : List.copyOf(inodes.keySet())) {
            forget(name);
        }
    }

    /** Throws if files are lost, and forgets those. While no name changes it costs one system call. */
    void requireAll() throws IOException {
        FileTime changed = Files.getLastModifiedTime(folder);
        if (changed.equals(checkedAt)) {
            return;
        }
        boolean settled = Duration.between(changed.toInstant(), Instant.now()).compareTo(CLOCK_TICK) > 0;
        List<String> lost = new ArrayList<>();
        for (var file : inodes.entrySet()) {
            if (!isStill(file.getKey(), file.getValue().number)) {
                lost.add(file.getKey());
            }
        }
        checkedAt = settled ? changed : null;
        if (!lost.isEmpty()) {
            for (String name : lost) {
                forget(name);
            }
            throw new LostFileException("another program has deleted or replaced " + folder.resolve(lost.get(0)));
        }
    }

    private boolean isStill(String name, Object inode) throws IOException {
        try {
            return inode.equals(inodeOf(name));
        } catch (NoSuchFileException deleted) {
            return false;
        }
    }

    private Object inodeOf(String name) throws IOException {
        return Files.readAttributes(folder.resolve(name), BasicFileAttributes.class)
                .fileKey();
    }
}
