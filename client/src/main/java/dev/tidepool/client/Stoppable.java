package dev.tidepool.client;

import dev.tidepool.env.Scheduler;

/** One client's share of a loop. Once stopped it runs nothing more, so that a closed client neither retries nor refreshes. */
final class Stoppable implements Scheduler {
    private final Scheduler loop;
    private volatile boolean stopped;

    Stoppable(Scheduler loop) {
        this.loop = loop;
    }

    void stop() {
        stopped = true;
    }

    @Override
    public long nowNs() {
        return loop.nowNs();
    }

    @Override
    public long wallOffsetNs() {
        return loop.wallOffsetNs();
    }

    @Override
    public Timer after(long delayNs, Runnable task) {
        return loop.after(delayNs, unlessStopped(task));
    }

    @Override
    public void soon(Runnable task) {
        loop.soon(unlessStopped(task));
    }

    private Runnable unlessStopped(Runnable task) {
        return () -> {
            if (!stopped) {
                task.run();
            }
        };
    }
}
