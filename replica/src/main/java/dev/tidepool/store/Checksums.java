package dev.tidepool.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Every structure of the store begins with a CRC32C of the rest of it. */
public final class Checksums {
    public static final int BYTES = Integer.BYTES;

    private Checksums() {}

    /** A buffer to fill and {@link #seal}, positioned after the checksum. */
    public static ByteBuffer allocate(int length) {
        return ByteBuffer.allocate(length).position(BYTES);
    }

    public static byte[] seal(ByteBuffer filled) {
        int offset = filled.arrayOffset();
        byte[] bytes = filled.array();
        filled.putInt(0, of(bytes, offset, filled.capacity()));
        return bytes;
    }

    /** A buffer positioned after the checksum, or null if the structure is cut short or damaged. */
    public static @Nullable ByteBuffer open(byte[] bytes, int offset, int length) {
        if (length < BYTES || length > bytes.length - offset) {
            return null;
        }
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        return in.getInt() == of(bytes, offset, length) ? in : null;
    }

    private static int of(byte[] bytes, int offset, int length) {
        var crc = new CRC32C();
        crc.update(bytes, offset + BYTES, length - BYTES);
        return (int) crc.getValue();
    }
}
