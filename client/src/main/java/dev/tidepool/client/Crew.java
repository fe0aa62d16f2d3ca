package dev.tidepool.client;

import dev.tidepool.transport.Daemons;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the program's callbacks, any of which may block until another has run. So while a task waits, one more thread is
 * always on its way. Calling them one at a time keeps a burst of quick tasks to a few threads.
 */
final class Crew implements Executor {
    static final Crew SHARED = new Crew(Daemons.named("tidepool-callbacks"));

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean called = new AtomicBoolean();
    private final Executor threads;

    /** Started now, for when the process can start no thread. */
    final ScheduledThreadPoolExecutor standby;

    Crew(ThreadFactory factory) {
        threads = Executors.newCachedThreadPool(factory);
        standby = new ScheduledThreadPoolExecutor(1, factory);
        standby.setRemoveOnCancelPolicy(true);
        standby.prestartAllCoreThreads();
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        callOneMore();
    }

    private void callOneMore() {
        if (called.compareAndSet(false, true)) {
            try {
                threads.execute(() -> {
                    called.set(false);
                    work();
                });
            } catch (OutOfMemoryError noThread) {
                called.set(false);
                standby.execute(this::work);
            }
        }
    }

    private void work() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            if (!tasks.isEmpty()) {
                callOneMore();
            }
            Callbacks.contain(task);
        }
    }
}
