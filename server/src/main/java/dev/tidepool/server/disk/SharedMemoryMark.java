package dev.tidepool.server.disk;

import dev.tidepool.store.Checksums;
import dev.tidepool.store.LogPoint;
import dev.tidepool.store.Mark;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A mark in a mapped file, so that setting it takes no system call. There are two slots: a level goes to the one not
 * in use, and then a single byte names it. A slot counts only during the boot that wrote it.
 */
final class SharedMemoryMark implements Mark, AutoCloseable {
    private static final int SLOT_BYTES = 72;
    private static final int CHOICE_OFFSET = 2 * SLOT_BYTES;
    private static final int FILE_BYTES = CHOICE_OFFSET + 1;

    private static final int MAX_PATH_BYTES = 4_096;
    private static final String SEPARATOR = "\n";

    private final LockedFile file;
    private final MappedByteBuffer memory;
    private final UUID boot;
    private final long cluster;
    private final int node;

    /** A data folder, and the mount point of its disk. */
    record Home(Path folder, Path mountPoint) {}

    SharedMemoryMark(Path folder, long cluster, int node, UUID boot) throws IOException {
        this.boot = boot;
        this.cluster = cluster;
        this.node = node;
        PrivateFolder.create(folder);
        // A forged mark could pass an old disk as whole, or have a good one set aside.
        PrivateFolder.requireOwn(folder);
        String name = fileName(cluster, node);
        file = LockedFile.open(
                folder, name, "node " + node + " already runs on this machine: it holds " + folder.resolve(name));
        try {
            if (file.channel().size() < FILE_BYTES) {
                // If memory is short, a write fails here, where a store to the mapping would kill the process later.
                file.channel().write(ByteBuffer.allocate(FILE_BYTES), 0);
            }
            memory = file.channel().map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
        } catch (IOException failure) {
            file.close();
            throw failure;
        }
    }

    static String fileName(long cluster, int node) {
        return String.format("%016x-%s.mark", cluster, node);
    }

    @Override
    public @Nullable Level read() {
        var slot = new byte[SLOT_BYTES];
        memory.get(chosen() * SLOT_BYTES, slot);
        ByteBuffer in = Checksums.open(slot, 0, SLOT_BYTES);
        if (in == null
                || !new UUID(in.getLong(), in.getLong()).equals(boot)
                || in.getLong() != cluster
                || in.getInt() != node) {
            return null;
        }
        return new Level(
                in.getInt(),
                in.getInt(),
                new LogPoint(in.getLong(), in.getLong()),
                new LogPoint(in.getLong(), in.getLong()));
    }

    @Override
    public void set(Level level) {
        ByteBuffer out = Checksums.allocate(SLOT_BYTES);
        out.putLong(boot.getMostSignificantBits()).putLong(boot.getLeastSignificantBits());
        out.putLong(cluster).putInt(node).putInt(level.incarnation()).putInt(level.predecessor());
        out.putLong(level.synced().position()).putLong(level.synced().stamp());
        out.putLong(level.exposed().position()).putLong(level.exposed().stamp());
        int other = 1 - chosen();
        memory.put(other * SLOT_BYTES, Checksums.seal(out));
        VarHandle.storeStoreFence();
        memory.put(CHOICE_OFFSET, (byte) other);
        VarHandle.storeStoreFence();
    }

    /** Where the mark was last used. It is noted after the slots, one path to a line. */
    Optional<Home> lastHome() throws IOException {
        var note = ByteBuffer.allocate(2 * MAX_PATH_BYTES);
        file.channel().read(note, FILE_BYTES);
        String[] paths = StandardCharsets.UTF_8.decode(note.flip()).toString().split(SEPARATOR, -1);
        return paths.length < 2
                ? Optional.empty()
                : Optional.of(new Home(Path.of(paths[0]), Path.of(paths[paths.length - 1])));
    }

    void noteHome(Home home) throws IOException {
        file.channel()
                .truncate(FILE_BYTES)
                .write(StandardCharsets.UTF_8.encode(home.folder() + SEPARATOR + home.mountPoint()), FILE_BYTES);
    }

    private int chosen() {
        return memory.get(CHOICE_OFFSET) & 1;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
