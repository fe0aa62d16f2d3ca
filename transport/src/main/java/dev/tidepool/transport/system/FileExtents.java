package dev.tidepool.transport.system;

import java.io.IOException;
import java.nio.file.Path;

/** Tells where a file has room allocated, also beyond its end. It goes by the path at each call. Thread-safe. */
public final class FileExtents {
    private static final long FS_IOC_FIEMAP = 0xC020660BL;
    private static final int FIEMAP_BYTES = 32;
    private static final int MAPPED_EXTENTS_AT = 20;

    private final NativeBuffer name;
    private final NativeBuffer query;

    public FileExtents(Path file) throws IOException {
        NativeLibraries.require();
        name = FolderHandle.nameOf(file);
        query = NativeBuffer.forStructs(FIEMAP_BYTES);
    }

    /** It is false too if the file cannot be opened, or its file system does not say. */
    public synchronized boolean hasRoomAt(long offset) {
        int descriptor = (int) Libc.OPEN.call(name.address(), Libc.NONBLOCK_CLOEXEC, 0);
        if (descriptor < 0) {
            return false;
        }
        query.bytes.putLong(0, offset).putLong(Long.BYTES, 1).putLong(2 * Long.BYTES, 0);
        int result = (int) Libc.IOCTL.call(descriptor, FS_IOC_FIEMAP, query.address());
        Libc.CLOSE.call(descriptor);
        return result == 0 && query.bytes.getInt(MAPPED_EXTENTS_AT) != 0;
    }
}
