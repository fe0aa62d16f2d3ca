package dev.tidepool.env;

/** The pauses between the tries of one piece of work. Each is twice the last, up to a limit. */
public final class RetryPauses {
    /** The usual first pause: about one round of a cell. */
    public static final long FIRST_NS = 20 * Scheduler.MS;

    /** The usual limit, and so the time that may be lost once the obstacle has gone. */
    public static final long LONGEST_NS = 2 * Scheduler.SECOND;

    private final long firstNs;
    private final long longestNs;
    private long pauseNs;

    public RetryPauses(long firstNs, long longestNs) {
        this.firstNs = firstNs;
        this.longestNs = longestNs;
        pauseNs = firstNs;
    }

    /** For work that counts its own tries: the pause after so many doublings. It cannot overflow. */
    public static long doubledNs(long firstNs, int doublings, long longestNs) {
        return doublings < Long.numberOfLeadingZeros(firstNs) ? Math.min(firstNs << doublings, longestNs) : longestNs;
    }

    public long nextNs() {
        long dueNs = pauseNs;
        pauseNs = Math.min(2 * pauseNs, longestNs);
        return dueNs;
    }

    public void reset() {
        pauseNs = firstNs;
    }
}
