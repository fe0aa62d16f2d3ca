package dev.tidepool.access;

/** The time by which credentials and tokens end, in seconds since 1970. Any thread may ask. */
@FunctionalInterface
public interface ExpiryTime {
    long nowSeconds();

    /** The first second from this one on that has not passed. Clocks that were set back have passed some later ones. */
    default long firstToCome(long fromSeconds) {
        return Math.max(fromSeconds, nowSeconds() + 1);
    }

    default boolean hasPassed(long seconds) {
        return firstToCome(seconds) != seconds;
    }
}
