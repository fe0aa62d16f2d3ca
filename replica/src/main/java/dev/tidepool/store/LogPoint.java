package dev.tidepool.store;

/**
 * The end of a frame. Each frame draws a random stamp and names the stamp before it, so two logs that share a point
 * share their whole history up to it.
 *
 * @param position how many bytes of frames the log has had up to here
 */
public record LogPoint(long position, long stamp) {
    /** Half of a stamp is its log's id, so that a mark says which log it is of. */
    private static final long LOG_BITS = 0xFFFF_FFFF_0000_0000L;

    static long stampIn(long logId, long drawn) {
        return (logId & LOG_BITS) | (drawn & ~LOG_BITS);
    }

    /** False too for a point that a release before 0.6.0 wrote. */
    boolean isIn(long logId) {
        return stamp == stampIn(logId, stamp);
    }
}
