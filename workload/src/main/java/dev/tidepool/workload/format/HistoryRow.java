package dev.tidepool.workload.format;

/**
 * What became of one operation, in the order of the history's columns.
 *
 * @param epoch as it was sent, or {@link Operation#NO_EPOCH} where the op has no use for one
 * @param gotEpoch {@link Operation#NO_EPOCH} without an answer, or if the answer is "no such volume" or "exists"
 * @param gotValue for a {@code get}, the key's value
 */
public record HistoryRow(
        Op op,
        String volume,
        String server,
        long epoch,
        String key,
        String expect,
        String value,
        long dueUs,
        long startUs,
        long endUs,
        Outcome outcome,
        long gotEpoch,
        String gotPrimary,
        String gotSecondary,
        String gotValue,
        long attempts,
        long redirects,
        long hints) {

    /** The wait of an operation that was never answered. */
    public static final long INFINITE_US = Long.MAX_VALUE;

    /** Counted from when the operation was due, so that time queued in the sender shows. */
    public long waitUs() {
        return outcome.isAnswer() ? endUs - dueUs : INFINITE_US;
    }
}
