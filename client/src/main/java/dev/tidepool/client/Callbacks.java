package dev.tidepool.client;

import dev.tidepool.env.Timeouts;
import java.lang.System.Logger.Level;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs each callback exactly once, on the program's executor. The {@link Crew} runs one that the executor rejects, or
 * has not begun after {@code patienceNs}: it may have dropped it, or its threads may be waiting for that very callback.
 *
 * <p>A full executor may block its caller, or run the task on it. So the loop never calls one. A courier does, in order.
 */
final class Callbacks implements Executor {
    private final Executor chosen;
    private final long patienceNs;
    private final Mailbox courier = new Mailbox(Crew.SHARED);

    Callbacks(Executor chosen, long patienceNs) {
        this.chosen = chosen;
        this.patienceNs = patienceNs;
    }

    /** An executor with no thread of its own, such as {@code Runnable::run}, is how a program asks to stay on the loop. */
    static Executor on(Executor chosen, long patienceNs) {
        var callbacks = new Callbacks(chosen, patienceNs);
        return hasNoThread(chosen) ? callbacks::executeInPlace : callbacks;
    }

    /** A pool that is full just now may run the probe on its caller too. */
    private static boolean hasNoThread(Executor chosen) {
        Thread caller = Thread.currentThread();
        var direct = new AtomicBoolean();
        try {
            chosen.execute(() -> direct.set(Thread.currentThread().equals(caller) && !isCalledByAPool()));
        } catch (RuntimeException | Error rejected) {
            return false;
        }
        return direct.get();
    }

    private static boolean isCalledByAPool() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(ThreadPoolExecutor.class.getName())
                        && frame.getMethodName().equals("execute")));
    }

    @Override
    public void execute(Runnable callback) {
        var once = new Once(callback);
        backUp(once);
        courier.post(once, () -> handOver(once));
    }

    /** After this, the program may shut its executor down. A full one may be waiting for the caller, so the wait is short. */
    void awaitCourier() {
        var arrived = new CompletableFuture<Boolean>();
        courier.post(arrived, () -> arrived.complete(true));
        arrived.completeOnTimeout(false, Timeouts.SHORT_NS, TimeUnit.NANOSECONDS)
                .join();
    }

    /** The probe proves little: an event thread's executor runs tasks in place only on that thread. */
    private void executeInPlace(Runnable callback) {
        var once = new Once(callback);
        try {
            chosen.execute(once);
        } catch (RuntimeException | Error rejected) {
            Crew.SHARED.execute(once);
        }
        if (!once.begun.get()) {
            backUp(once);
        }
    }

    private void backUp(Once once) {
        once.backstop = Crew.SHARED.standby.schedule(() -> Crew.SHARED.execute(once), patienceNs, TimeUnit.NANOSECONDS);
    }

    private void handOver(Once once) {
        once.courier = Thread.currentThread();
        try {
            chosen.execute(once::runUnlessOnCourier);
        } catch (RuntimeException | Error rejected) {
            Crew.SHARED.execute(once);
        }
        once.courier = null;
    }

    static void contain(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException | Error e) {
            ClientLog.log(Level.WARNING, "A callback of the Tidepool client failed", e);
        }
    }

    private static final class Once implements Runnable {
        private final AtomicBoolean begun = new AtomicBoolean();
        private final Runnable callback;
        volatile @Nullable Future<?> backstop;

        /** The thread that is handing it over just now. */
        volatile @Nullable Thread courier;

        Once(Runnable callback) {
            this.callback = callback;
        }

        void runUnlessOnCourier() {
            if (Thread.currentThread().equals(courier)) {
                Crew.SHARED.execute(this);
            } else {
                run();
            }
        }

        @Override
        public void run() {
            if (begun.compareAndSet(false, true)) {
                Future<?> timer = backstop;
                if (timer != null) {
                    timer.cancel(false);
                }
                contain(callback);
            }
        }
    }
}
