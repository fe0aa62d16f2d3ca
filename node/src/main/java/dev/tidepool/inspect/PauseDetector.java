package dev.tidepool.inspect;

import dev.tidepool.env.Scheduler;

/** Notices whether this party stood still during some work, as a stopped process or a frozen machine does. */
public final class PauseDetector {
    private static final long TICK_NS = 250 * Scheduler.MS;

    /** After a longer pause, a request's patience can end before its reply is read. */
    private static final long LONGEST_GAP_NS = Inspector.PATIENCE_NS * 3 / 4;

    private final Scheduler scheduler;
    private Scheduler.Timer timer = () -> {};
    private long tickedNs;
    private boolean paused;
    private long resumedNs;

    public PauseDetector(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void start() {
        tickedNs = scheduler.nowNs();
        tick();
    }

    /** Whether a pause has ended in the last so many nanoseconds. */
    public boolean pausedWithin(long ns) {
        tick();
        return paused && tickedNs - resumedNs <= ns;
    }

    /** Returns whether there was a pause. */
    boolean stop() {
        tick();
        timer.cancel();
        return paused;
    }

    private void tick() {
        long nowNs = scheduler.nowNs();
        if (nowNs - tickedNs > LONGEST_GAP_NS) {
            paused = true;
            resumedNs = nowNs;
        }
        tickedNs = nowNs;
        timer.cancel();
        timer = scheduler.after(TICK_NS, this::tick);
    }
}
