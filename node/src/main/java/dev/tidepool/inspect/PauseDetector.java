package dev.tidepool.inspect;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;

/** Notices whether this party stood still during some work, as a stopped process or a frozen machine does. */
final class PauseDetector {

    /** After a longer pause, a request's patience can end before its reply is read. */
    private static final long LONGEST_GAP_NS = Timeouts.USUAL_NS * 3 / 4;

    private final Scheduler scheduler;
    private Scheduler.Timer timer = () -> {};
    private long tickedNs;
    private boolean paused;

    PauseDetector(Scheduler scheduler) {
        this.scheduler = scheduler;
        tickedNs = scheduler.nowNs();
        tick();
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
        }
        tickedNs = nowNs;
        timer.cancel();
        timer = scheduler.after(Pauses.BACKGROUND_POLL_NS, this::tick);
    }
}
