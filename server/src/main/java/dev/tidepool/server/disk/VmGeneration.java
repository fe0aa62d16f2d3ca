package dev.tidepool.server.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The counter that a hypervisor changes before it resumes a machine from a snapshot, and not for a pause or a live
 * migration. It is the only sign of a resume that needs no other node. One thread at a time.
 */
public final class VmGeneration implements AutoCloseable {
    public static final Path DEVICE = Path.of("/dev/vmclock0");

    private static final Logger LOG = LoggerFactory.getLogger(VmGeneration.class);

    // The layout is that of Linux's vmclock-abi.h. The kernel makes each read a consistent copy.
    private static final int MAGIC = 0x4b4c4356;
    private static final int FLAGS_AT = 24;
    private static final long HAS_COUNTER = 1 << 8;
    private static final int COUNTER_AT = 104;

    private final ByteBuffer page =
            ByteBuffer.allocateDirect(COUNTER_AT + Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final @Nullable FileChannel device;
    private final long atStart;

    private VmGeneration(@Nullable FileChannel device) throws IOException {
        this.device = device;
        atStart = read();
    }

    /** Most machines have no such device. */
    public static VmGeneration open(Path device) throws IOException {
        try {
            return new VmGeneration(FileChannel.open(device));
        } catch (NoSuchFileException absent) {
            return new VmGeneration(null);
        } catch (FileSystemException refused) {
            // A container's device policy gives another error than a file's mode does.
            LOG.warn("This node cannot tell if it is resumed from a snapshot: {}", refused.toString());
            return new VmGeneration(null);
        }
    }

    /** 0 if the hypervisor does not count. */
    public long atStart() {
        return atStart;
    }

    /** Throws an error that nothing contains, since the node may have forgotten any vote. */
    public void requireUnchanged() {
        try {
            if (read() != atStart) {
                throw new InternalError("this machine was resumed from a snapshot of its memory, so the node may have"
                        + " forgotten votes. Start it again, which then counts as a reboot");
            }
        } catch (IOException failure) {
            throw new InternalError("cannot tell whether this machine was resumed from a snapshot", failure);
        }
    }

    /** Java cannot map a device, so this takes a system call. */
    private long read() throws IOException {
        boolean counts = device != null
                && device.read(page.clear(), 0) == page.capacity()
                && page.getInt(0) == MAGIC
                && (page.getLong(FLAGS_AT) & HAS_COUNTER) != 0;
        return counts ? page.getLong(COUNTER_AT) : 0;
    }

    @Override
    public void close() {
        try {
            if (device != null) {
                device.close();
            }
        } catch (IOException failure) {
            throw FileDisk.explain("close the VMClock device", failure);
        }
    }
}
