package dev.tidepool.driver;

import dev.tidepool.env.Scheduler;
import org.jspecify.annotations.Nullable;

/** What a proposer will do if its phase, which has a majority's replies but not the ones it needs, gets no better ones. */
final class Fallback {
    private final Proposer proposer;
    private Scheduler.@Nullable Timer timer;

    Fallback(Proposer proposer) {
        this.proposer = proposer;
    }

    boolean isSet() {
        return timer != null;
    }

    /** The first step stands until it is cancelled, even once it has run. */
    void set(long delayNs, Runnable step) {
        if (timer == null) {
            timer = proposer.after(delayNs, step);
        }
    }

    void cancel() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
