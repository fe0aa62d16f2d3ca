package dev.tidepool.store;

/** Tells from the latest syncs how long the bytes take that wait for the disk. */
final class DiskPace {
    /** So much is an ordinary batch, or a step of a checkpoint, and no queue. */
    private static final long BATCH_BYTES = 256 << 10;

    /** A smaller sync shows only how long any sync takes. */
    private static final long TELLING_BYTES = 32 << 10;

    /** Bounds the forecast by the wait so far, as the disk may have become quick since it was last timed. */
    private static final int MOST_LEAD = 8;

    private double lastNsPerByte;

    /** The quicker of the last two, so that one stall does not count. */
    private double nsPerByte;

    void synced(long bytes, long tookNs) {
        if (bytes >= TELLING_BYTES) {
            double measured = (double) tookNs / bytes;
            nsPerByte = Math.min(measured, lastNsPerByte);
            lastNsPerByte = measured;
        }
    }

    /** {@code lagNs} is the longest wait so far. When a flood begins, that is far less than what is to come. */
    long backlogNs(long unsyncedBytes, long lagNs) {
        long excessBytes = unsyncedBytes - BATCH_BYTES;
        if (excessBytes <= 0) {
            return 0;
        }
        double seenNs = (double) lagNs * excessBytes / unsyncedBytes;
        return (long) Math.max(seenNs, Math.min(excessBytes * nsPerByte, (double) MOST_LEAD * lagNs));
    }
}
