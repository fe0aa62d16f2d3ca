package dev.tidepool.env;

/** The clock and the task queue of one event loop. */
public interface Scheduler {
    long MS = 1_000_000;
    long SECOND = 1_000 * MS;
    long MINUTE = 60 * SECOND;

    /** Monotonic, from an arbitrary origin. No answer's correctness depends on it. */
    long nowNs();

    /** How far apart to keep steps whose cost is fixed, such as syncs. It is 0 unless cores are short. */
    default long spacingNs() {
        return 0;
    }

    /**
     * The wall clock less {@link #nowNs}, if there is a wall clock. It jumps when the time is set, and when a process is
     * resumed from a snapshot of its memory and learns the time.
     */
    default long wallOffsetNs() {
        return 0;
    }

    Timer after(long delayNs, Runnable task);

    /** Runs the task once the messages at hand are delivered, before the loop sleeps: the place to end a batch. */
    void soon(Runnable task);

    /** A task that has yet to run. */
    interface Timer {
        /** Does nothing if the task has run. */
        void cancel();
    }
}
