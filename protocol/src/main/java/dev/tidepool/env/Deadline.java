package dev.tidepool.env;

import java.util.function.Consumer;

/** Passes on the result of work that has many steps, or else a given one when the time is up. It stops no step. */
public final class Deadline<T> implements Consumer<T> {
    /** A step that ends just at the deadline knows more, so it goes first. */
    private static final long GRACE_NS = Scheduler.MS;

    private final Scheduler scheduler;
    private final long atNs;
    private final Scheduler.Timer timer;
    private Consumer<T> done;

    public Deadline(Scheduler scheduler, long timeoutNs, T late, Consumer<T> done) {
        this.scheduler = scheduler;
        this.atNs = scheduler.nowNs() + timeoutNs;
        this.done = done;
        this.timer = scheduler.after(timeoutNs + GRACE_NS, () -> end(late));
    }

    public long leftNs() {
        return Math.max(0, atNs - scheduler.nowNs());
    }

    @Override
    public void accept(T result) {
        timer.cancel();
        end(result);
    }

    private void end(T result) {
        Consumer<T> first = done;
        done = later -> {};
        first.accept(result);
    }
}
