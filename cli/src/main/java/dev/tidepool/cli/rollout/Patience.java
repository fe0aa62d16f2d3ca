package dev.tidepool.cli.rollout;

import java.time.Duration;

/** One wait of a rollout. */
final class Patience {
    private static final long POLL_MS = 500;

    private final Duration timeout;
    private final long startNs = System.nanoTime();

    Patience(Duration timeout) {
        this.timeout = timeout;
    }

    void pauseOrHalt(String obstacle) throws Halt, InterruptedException {
        if (System.nanoTime() - startNs > timeout.toNanos()) {
            throw new Halt("after " + timeout.toSeconds() + " s, " + obstacle);
        }
        Thread.sleep(POLL_MS);
    }
}
