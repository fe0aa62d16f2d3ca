package dev.tidepool.testing;

/** With {@code -Dshift=N}, every simulated test runs on other seeds than those that it names. */
public final class Seeds {
    /** Longer than any test's range of seeds, so that two shifts share none. */
    private static final long STRIDE = 1_000_000;

    private Seeds() {}

    public static long shifted(long seed) {
        return seed + STRIDE * Long.getLong("shift", 0);
    }
}
