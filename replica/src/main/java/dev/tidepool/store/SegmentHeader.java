package dev.tidepool.store;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start of a segment file.
 *
 * @param first where the segment's first frame begins. Each frame must continue the one before, so what is left of
 *     the file's earlier use never passes as new
 * @param base where replay may begin: a synced copy of every row follows it
 * @param syncedPosition how much of the log was synced, which includes that copy
 */
record SegmentHeader(LogPoint first, LogPoint base, long syncedPosition) {
    static final int BYTES = 52;

    byte[] encode(long logId) {
        ByteBuffer out = Checksums.allocate(BYTES).putLong(logId);
        out.putLong(first.position()).putLong(first.stamp());
        return Checksums.seal(out.putLong(base.position()).putLong(base.stamp()).putLong(syncedPosition));
    }

    /** Null if the file begins with no header. */
    static @Nullable Long logIdIn(byte[] file) {
        ByteBuffer in = Checksums.open(file, 0, BYTES);
        return in == null ? null : in.getLong();
    }

    static @Nullable SegmentHeader decode(byte[] file, long logId) {
        ByteBuffer in = Checksums.open(file, 0, BYTES);
        if (in == null || in.getLong() != logId) {
            return null;
        }
        return new SegmentHeader(
                new LogPoint(in.getLong(), in.getLong()), new LogPoint(in.getLong(), in.getLong()), in.getLong());
    }
}
