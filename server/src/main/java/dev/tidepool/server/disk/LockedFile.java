package dev.tidepool.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidepool.store.DiskException;
import dev.tidepool.transport.system.HeldFolder;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A file that only this process holds, until it closes it or dies. */
public final class LockedFile implements AutoCloseable {
    /** Closing any descriptor of a file drops the process's lock on it, so a held file must not be opened again. */
    private static final Set<Key> HELD = ConcurrentHashMap.newKeySet();

    /** Whoever can read a file can take a lock on it, and so keep its owner from starting. */
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private record Key(Object folderInode, String name) {}

    private final Key key;
    private final FileChannel channel;

    private LockedFile(Key key, FileChannel channel) {
        this.key = key;
        this.channel = channel;
    }

    public static LockedFile open(Path folder, String name, String ifHeld) throws IOException {
        var key = new Key(HeldFolder.inodeAt(folder), name);
        if (!HELD.add(key)) {
            throw new DiskException(ifHeld);
        }
        FileChannel channel = null;
        try {
            channel = FileChannel.open(folder.resolve(name), Set.of(CREATE, READ, WRITE), OWNER_ONLY);
            if (channel.tryLock() == null) {
                throw new DiskException(ifHeld);
            }
            return new LockedFile(key, channel);
        } catch (IOException | DiskException failure) {
            if (channel != null) {
                channel.close();
            }
            HELD.remove(key);
            throw failure;
        }
    }

    FileChannel channel() {
        return channel;
    }

    @Override
    public void close() throws IOException {
        if (channel.isOpen()) {
            channel.close();
            HELD.remove(key);
        }
    }
}
