package dev.tidepool.server.disk;

import dev.tidepool.store.LogStore;
import dev.tidepool.store.LostFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the segments that another program has deleted, replaced or overwritten. Writes to such a file still succeed, but
 * no start would read them. It belongs to the thread that syncs.
 */
final class FileWatch implements AutoCloseable {
    private static final int READ_BYTES = 64 << 10;

    private final Path folder;
    private final Map<String, WatchedSegment> segments = new HashMap<>();
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(READ_BYTES);

    FileWatch(Path folder) {
        this.folder = folder;
    }

    /** Passes over other files than segments, and returns null for them. */
    @Nullable
    WatchedSegment watch(String name) throws IOException {
        if (name.startsWith(LogStore.SEGMENT_PREFIX) && !segments.containsKey(name)) {
            segments.put(name, new WatchedSegment(folder.resolve(name), buffer));
        }
        return segments.get(name);
    }

    void forget(String name) throws IOException {
        WatchedSegment segment = segments.remove(name);
        if (segment != null) {
            segment.close();
        }
    }

    @Override
    public void close() throws IOException {
        for (String name : List.copyOf(segments.keySet())) {
            forget(name);
        }
    }

    /** Throws if files are lost, and forgets those. */
    void requireAll() throws IOException {
        List<String> lost = new ArrayList<>();
        for (var file : segments.entrySet()) {
            if (!file.getValue().isIntact()) {
                lost.add(file.getKey());
            }
        }
        if (!lost.isEmpty()) {
            for (String name : lost) {
                forget(name);
            }
            throw new LostFileException(
                    "another program has deleted, replaced or overwritten " + folder.resolve(lost.get(0)));
        }
    }
}
