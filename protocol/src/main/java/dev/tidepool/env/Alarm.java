package dev.tidepool.env;

/** Runs a task once, however often it is asked to before then. The task itself may ask for the next run. */
public final class Alarm {
    private final Runnable ring;
    private boolean set;

    public Alarm(Runnable task) {
        ring = () -> {
            set = false;
            task.run();
        };
    }

    /** As {@link Scheduler#after}. An alarm that is set already keeps its time. */
    public void after(Scheduler scheduler, long delayNs) {
        if (!set) {
            set = true;
            scheduler.after(delayNs, ring);
        }
    }

    /** As {@link Scheduler#soon}. */
    public void soon(Scheduler scheduler) {
        if (!set) {
            set = true;
            scheduler.soon(ring);
        }
    }
}
