package dev.tidepool.env;

/** How long a caller that is turned away is told to wait, by the cause. */
public final class RetryHints {
    /** A queue is full, and empties as fast as requests are served. */
    public static final int FULL_MS = 50;

    /** Slower work is in the way, such as a crawling sync or a pass over all rows. */
    public static final int BUSY_MS = 200;

    /** The disk refuses writes. */
    public static final int DISK_FAULT_MS = 1_000;

    private RetryHints() {}
}
