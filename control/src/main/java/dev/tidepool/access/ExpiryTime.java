package dev.tidepool.access;

/** The time by which credentials and tokens end, in seconds since 1970. Any thread may ask. */
@FunctionalInterface
public interface ExpiryTime {
    long nowSeconds();

    default boolean hasPassed(long seconds) {
        return nowSeconds() >= seconds;
    }
}
