package dev.tidepool.cli.console;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A command's wait for a condition, at which it looks again after each pause. */
public final class Wait {
    /** Between looks that put a question to every node, or have the nodes count. */
    public static final long POLL_MS = 500;

    /** Between looks that cost next to nothing. */
    public static final long QUICK_POLL_MS = 100;

    /** Between looks that have every node pass over its rows or lists, in a wait of minutes. */
    public static final long SLOW_POLL_MS = 5_000;

    private final long deadlineNs;
    private final long pollMs;

    public Wait(Duration timeout) {
        this(timeout, POLL_MS);
    }

    public Wait(Duration timeout, long pollMs) {
        deadlineNs = System.nanoTime() + timeout.toNanos();
        this.pollMs = pollMs;
    }

    public long leftNs() {
        return deadlineNs - System.nanoTime();
    }

    /** Returns false at once if the time is up, and never sleeps past that. */
    public boolean pause() throws InterruptedException {
        long leftNs = leftNs();
        if (leftNs <= 0) {
            return false;
        }
        TimeUnit.NANOSECONDS.sleep(Math.min(TimeUnit.MILLISECONDS.toNanos(pollMs), leftNs));
        return true;
    }
}
