package dev.tidepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.transport.Daemons;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Every callback runs, whatever other callbacks or the executor do. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallbacksTest {
    private final CompletableFuture<Thread> ranOn = new CompletableFuture<>();

    @Test
    void callbacksThatWaitForALockHoldUpNoOther() {
        var lock = new Object();
        for (int i = 0; i < 100; i++) {
            Crew.SHARED.execute(() -> {
                synchronized (lock) {
                    ranOn.join();
                }
            });
        }
        Crew.SHARED.execute(this::run);
        assertRanElsewhere();
    }

    @Test
    void aCallbackRunsThoughNoThreadCanBeStarted() {
        var atLimit = new AtomicBoolean();
        var crew = new Crew(task -> {
            if (atLimit.get()) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            return Daemons.named("test").newThread(task);
        });
        atLimit.set(true);
        crew.execute(this::run);
        assertRanElsewhere();
    }

    @Test
    void aRejectedCallbackRuns() {
        new Callbacks(
                        task -> {
                            throw new RejectedExecutionException();
                        },
                        Long.MAX_VALUE)
                .execute(this::run);
        assertRanElsewhere();
    }

    @Test
    void aCallbackThatItsExecutorSitsOnRunsOnce() {
        var held = new CompletableFuture<Runnable>();
        var runs = new AtomicInteger();
        new Callbacks(held::complete, Scheduler.MS).execute(() -> {
            runs.incrementAndGet();
            run();
        });
        assertRanElsewhere();
        held.join().run();
        assertThat(runs).hasValue(1);
    }

    private void run() {
        ranOn.complete(Thread.currentThread());
    }

    private void assertRanElsewhere() {
        assertThat(ranOn.join()).isNotEqualTo(Thread.currentThread());
    }
}
