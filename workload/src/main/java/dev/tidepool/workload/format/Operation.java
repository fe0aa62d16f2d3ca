package dev.tidepool.workload.format;

/**
 * An event in which a storage server asks something about a volume.
 *
 * @param epoch {@link #NO_EPOCH} stands for the highest that any answer has shown by the first send
 */
public record Operation(
        double atMs, Op op, String volume, String server, long epoch, String key, String expect, String value)
        implements Event {
    /** An empty epoch field. */
    public static final long NO_EPOCH = -1;

    /** Whether {@code value} is a server's name. */
    public boolean namesSecondary() {
        return op == Op.ATTACH || (op == Op.CREATE && !value.isEmpty());
    }

    static String epochText(long epoch) {
        return epoch == NO_EPOCH ? "" : Long.toString(epoch);
    }
}
