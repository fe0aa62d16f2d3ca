package dev.tidepool.client;

import java.lang.System.Logger.Level;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs each callback exactly once, on the program's executor. The {@link Crew} runs one that the executor rejects, or
 * has not begun after {@code patienceNs}: it may have dropped it, or its threads may be waiting for that very callback.
 */
record Callbacks(Executor chosen, long patienceNs) implements Executor {
    @Override
    public void execute(Runnable callback) {
        var once = new Once(callback);
        try {
            chosen.execute(once);
        } catch (RuntimeException | Error rejected) {
            Crew.SHARED.execute(once);
            return;
        }
        if (!once.begun.get()) {
            once.backstop =
                    Crew.SHARED.standby.schedule(() -> Crew.SHARED.execute(once), patienceNs, TimeUnit.NANOSECONDS);
            once.dropBackstopIfBegun();
        }
    }

    static void contain(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException | Error e) {
            ClientLog.log(Level.WARNING, "A callback of the Tidepool client failed", e);
        }
    }

    private static final class Once implements Runnable {
        final AtomicBoolean begun = new AtomicBoolean();
        private final Runnable callback;
        volatile @Nullable Future<?> backstop;

        Once(Runnable callback) {
            this.callback = callback;
        }

        @Override
        public void run() {
            if (begun.compareAndSet(false, true)) {
                dropBackstopIfBegun();
                contain(callback);
            }
        }

        void dropBackstopIfBegun() {
            Future<?> timer = backstop;
            if (timer != null && begun.get()) {
                timer.cancel(false);
            }
        }
    }
}
