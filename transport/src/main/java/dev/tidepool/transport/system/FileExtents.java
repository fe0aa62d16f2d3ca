package dev.tidepool.transport.system;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Tells where a file has room allocated, and what of it is cached. It goes by the path at each call. Thread-safe. */
public final class FileExtents {
    public static final int MAX_READ_BYTES = 1 << 16;
    private static final CFunction PREADV2 = Libc.function("preadv2");
    private static final CFunction LSEEK = Libc.function("lseek");
    private static final int SEEK_DATA = 3;
    private static final int RWF_NOWAIT = 8;
    private static final long FS_IOC_FIEMAP = 0xC020660BL;
    private static final int FIEMAP_BYTES = 32;
    private static final int MAPPED_EXTENTS_AT = 20;

    private final NativeBuffer name;
    private final NativeBuffer query;
    private @Nullable NativeBuffer data;

    public FileExtents(Path file) throws IOException {
        NativeLibraries.require();
        name = FolderHandle.nameOf(file);
        query = NativeBuffer.forStructs(FIEMAP_BYTES);
    }

    /** Also beyond its end. It is false too if the file cannot be opened, or its file system does not say. */
    public boolean hasRoomAt(long offset) {
        return opened(descriptor -> hasRoomAt(descriptor, offset));
    }

    /** Fills the array if the page cache has all those bytes, and the very same file then has room at {@code roomAt}. */
    public boolean readCached(long offset, byte[] into, long roomAt) {
        return opened(descriptor -> {
            data = data == null ? new NativeBuffer(MAX_READ_BYTES) : data;
            query.bytes.putLong(0, data.addressOf(0, into.length)).putLong(Long.BYTES, into.length);
            boolean whole =
                    offset >= 0 && PREADV2.call(descriptor, query.address(), 1, offset, RWF_NOWAIT) == into.length;
            data.copyTo(into, 0, into.length);
            return whole && hasRoomAt(descriptor, roomAt);
        });
    }

    /** The first offset from this one on that may not be a hole's, or -1. */
    public long dataFrom(long offset) {
        long[] found = {-1};
        return opened(descriptor -> (found[0] = LSEEK.call(descriptor, offset, SEEK_DATA)) >= 0) ? found[0] : -1;
    }

    private boolean hasRoomAt(int descriptor, long offset) {
        query.bytes.putLong(0, offset).putLong(Long.BYTES, 1).putLong(2 * Long.BYTES, 0);
        int result = (int) Libc.IOCTL.call(descriptor, FS_IOC_FIEMAP, query.address());
        return result == 0 && query.bytes.getInt(MAPPED_EXTENTS_AT) != 0;
    }

    private synchronized boolean opened(IntPredicate test) {
        int descriptor = (int) Libc.OPEN.call(name.address(), Libc.NONBLOCK_CLOEXEC, 0);
        if (descriptor < 0) {
            return false;
        }
        boolean passed = test.test(descriptor);
        Libc.CLOSE.call(descriptor);
        return passed;
    }
}
