package dev.tidepool.server.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;

/**
 * Puts the time of each write to a segment right behind its bytes, where the next write replaces it. It goes to the disk
 * with them, so a segment that was modified long after its stamp is a tool's work. To the log it is only unused space.
 */
final class WriteStamps {
    private static final int BYTES = 2 * Long.BYTES;

    /** Arbitrary, and unlike text or zeros. */
    private static final long MAGIC = 0xD7A1_5C03_9BE4_62F8L;

    private long tag = MAGIC;

    /** It does not go back with the clock, as a power cut may leave the file with any of its earlier times. */
    private long timeMs;

    WriteStamps(Path segment) {
        timeMs = segment.toFile().lastModified();
    }

    ByteBuffer stamp(int offset, byte[] bytes) {
        if (offset == 0) {
            tag = tagOf(bytes);
        }
        timeMs = Math.max(timeMs, System.currentTimeMillis());
        return ByteBuffer.allocate(bytes.length + BYTES)
                .put(bytes)
                .putLong(tag)
                .putLong(timeMs)
                .flip();
    }

    /** Empty if release 0.4.0 or an earlier one wrote the segment last. */
    static Optional<Instant> latestIn(Path segment) {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(segment);
        } catch (IOException unreadable) {
            return Optional.empty(); // The log's own reader judges that.
        }
        long tag = tagOf(bytes);
        ByteBuffer in = ByteBuffer.wrap(bytes);
        long latestMs = 0;
        for (int at = 0; at <= bytes.length - BYTES; at++) {
            if (in.getLong(at) == tag) {
                latestMs = Math.max(latestMs, in.getLong(at + Long.BYTES));
            }
        }
        return latestMs == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(latestMs));
    }

    /** Each use of a file begins with a new header, and so voids the stamps of the one before. */
    private static long tagOf(byte[] start) {
        return MAGIC ^ ByteBuffer.wrap(Arrays.copyOf(start, Long.BYTES)).getLong();
    }
}
