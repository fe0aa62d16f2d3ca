package dev.tidepool.testing;

import dev.tidepool.env.Scheduler;

/** A processor that several {@link SimHost}s share. Messages heard and timers fired take fixed times, in turn. */
public final class SimCore {
    /** Messages that would wait longer overflow the socket. */
    private static final long SOCKET_NS = 2 * Scheduler.SECOND;

    private static final int TIMERS_PER_MESSAGE = 10;

    private final Scheduler clock;
    private long costNs;
    private long busyUntilNs;

    public SimCore(Scheduler clock, long costNs) {
        this.clock = clock;
        this.costNs = costNs;
    }

    public void slowDown(int times) {
        costNs *= times;
    }

    /** How long anything that woke now would wait. */
    public long queueNs() {
        return Math.max(0, busyUntilNs - clock.nowNs());
    }

    boolean overflows() {
        return queueNs() > SOCKET_NS;
    }

    void run(Runnable task, boolean isMessage) {
        busyUntilNs = clock.nowNs() + queueNs() + (isMessage ? costNs : costNs / TIMERS_PER_MESSAGE);
        clock.after(queueNs(), task);
    }
}
