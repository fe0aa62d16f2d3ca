package dev.tidepool.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidepool.store.DiskException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The log's queued writes and open files. The loop only adds and abandons, which take no lock. All else belongs to
 * the thread that syncs.
 */
final class WriteQueue implements AutoCloseable {
    private final Path folder;

    /** The store bounds it, as it refuses work while much is unsynced. */
    private final Queue<Write> queued = new ConcurrentLinkedQueue<>();

    private final Map<String, FileChannel> open = new HashMap<>();
    private final Set<String> dirty = new LinkedHashSet<>();
    private String lastWritten = "";

    /** It starts true, as the process before may have died between making a file and syncing its name. */
    private boolean namesDirty = true;

    private volatile @Nullable DiskException failure;

    private record Write(String name, int offset, ByteBuffer bytes) {}

    WriteQueue(Path folder) {
        this.folder = folder;
    }

    void add(String name, int offset, byte[] bytes) {
        queued.add(new Write(name, offset, ByteBuffer.wrap(bytes)));
    }

    void abandon() {
        queued.clear();
        failure = null;
    }

    /** Does the writes that are queued now. Those that come meanwhile are left, or a busy log would never sync. */
    private void writeQueued() {
        for (int left = queued.size(); left > 0 && failure == null; left--) {
            Write write = queued.remove();
            try {
                perform(write);
            } catch (IOException failed) {
                failure = FileDisk.explain("write " + folder.resolve(write.name), failed);
            }
        }
        DiskException failed = failure;
        if (failed != null) {
            throw failed;
        }
    }

    void sync() throws IOException {
        writeQueued();
        List<FileChannel> files = new ArrayList<>(dirty.size());
        dirty.forEach(name -> files.add(open.get(name)));
        dirty.clear();
        for (FileChannel file : files) {
            file.force(false);
        }
        if (namesDirty) {
            FileDisk.syncFolder(folder);
            namesDirty = false;
        }
    }

    void closeFinishedFiles() throws IOException {
        if (open.size() > 1) {
            for (String name : List.copyOf(open.keySet())) {
                if (!dirty.contains(name) && !name.equals(lastWritten)) {
                    forget(name);
                }
            }
        }
    }

    void forget(String name) throws IOException {
        dirty.remove(name);
        FileChannel file = open.remove(name);
        if (file != null) {
            file.close();
        }
    }

    @Override
    public void close() throws IOException {
        for (String name : List.copyOf(open.keySet())) {
            forget(name);
        }
    }

    private void perform(Write write) throws IOException {
        FileChannel file = open.get(write.name);
        if (file == null) {
            namesDirty |= Files.notExists(folder.resolve(write.name));
            file = FileChannel.open(folder.resolve(write.name), CREATE, WRITE);
            open.put(write.name, file);
        }
        lastWritten = write.name;
        dirty.add(write.name);
        FileDisk.writeFully(file, write.offset, write.bytes);
    }
}
