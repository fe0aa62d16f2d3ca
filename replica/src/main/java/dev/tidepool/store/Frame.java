package dev.tidepool.store;

import dev.tidepool.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Changes that are written together, and recovered together or not at all. The same frame may be in several files.
 *
 * @param syncedPosition how much of the log was synced when the frame was made: a log that ends before it is damaged
 * @param bytes the whole encoding
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and too large to copy.
record Frame(LogPoint start, LogPoint end, long syncedPosition, byte[] bytes) {
    static final int HEADER_BYTES = 48;
    private static final int LOG_ID_OFFSET = 8;

    static Frame of(long logId, LogPoint start, long stamp, long syncedPosition, WireWriter changes) {
        int length = HEADER_BYTES + changes.size();
        ByteBuffer out = Checksums.allocate(length).putInt(length).putLong(logId);
        out.putLong(start.position()).putLong(start.stamp()).putLong(stamp).putLong(syncedPosition);
        var end = new LogPoint(start.position() + length, stamp);
        changes.copyTo(out);
        return new Frame(start, end, syncedPosition, Checksums.seal(out));
    }

    /** The frame of this log that begins at the offset, if there is a whole one. */
    static @Nullable Frame at(byte[] file, int offset, long logId) {
        if (offset > file.length - HEADER_BYTES) {
            return null;
        }
        ByteBuffer unchecked = ByteBuffer.wrap(file);
        int length = unchecked.getInt(offset + Checksums.BYTES);
        if (unchecked.getLong(offset + LOG_ID_OFFSET) != logId || length < HEADER_BYTES) {
            return null;
        }
        ByteBuffer in = Checksums.open(file, offset, length);
        if (in == null) {
            return null;
        }
        in.position(offset + LOG_ID_OFFSET + Long.BYTES);
        var start = new LogPoint(in.getLong(), in.getLong());
        var end = new LogPoint(start.position() + length, in.getLong());
        return new Frame(start, end, in.getLong(), Arrays.copyOfRange(file, offset, offset + length));
    }

    /** The highest synced position that any whole frame from the offset on reports, however it is aligned. */
    static long highestSyncedPosition(byte[] file, int offset, long logId) {
        byte first = (byte) (logId >>> 56);
        byte second = (byte) (logId >>> 48);
        long highest = 0;
        for (int at = offset; at <= file.length - HEADER_BYTES; at++) {
            if (file[at + LOG_ID_OFFSET] == first && file[at + LOG_ID_OFFSET + 1] == second) {
                Frame frame = at(file, at, logId);
                highest = frame == null ? highest : Math.max(highest, frame.syncedPosition);
            }
        }
        return highest;
    }
}
