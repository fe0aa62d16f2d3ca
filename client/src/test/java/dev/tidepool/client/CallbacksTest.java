package dev.tidepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.transport.Daemons;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void aPoolThatIsFullFromTheStartRunsNothingOnItsCallerAndHoldsUpNoLaterCallback() {
        var pool = new ThreadPoolExecutor(
                1, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>(), new ThreadPoolExecutor.CallerRunsPolicy());
        var ended = new CompletableFuture<Thread>();
        pool.execute(ended::join);
        Executor callbacks = Callbacks.on(pool, Long.MAX_VALUE);
        Thread loop = Thread.currentThread();
        callbacks.execute(() -> {
            if (!Thread.currentThread().equals(loop)) {
                ranOn.join();
            }
            ended.complete(Thread.currentThread());
        });
        callbacks.execute(this::run);
        assertThat(ended.join()).isNotEqualTo(loop);
        assertRanElsewhere();
        pool.shutdown();
    }

    @Test
    void anExecutorThatMayBlockIsCalledFromAnotherThreadAndInOrder() {
        var order = new ArrayList<Integer>();
        var callers = new ConcurrentLinkedQueue<Thread>();
        ExecutorService single = Executors.newSingleThreadExecutor();
        var callbacks = new Callbacks(
                task -> {
                    callers.add(Thread.currentThread());
                    single.execute(task);
                },
                Long.MAX_VALUE);
        IntStream.range(0, 1_000).forEach(i -> callbacks.execute(() -> order.add(i)));
        callbacks.execute(this::run);
        assertRanElsewhere();
        single.shutdown();
        assertThat(order).hasSize(1_000).isSorted();
        assertThat(callers).doesNotContain(Thread.currentThread());
    }

    @Test
    void anExecutorWithNoThreadStaysOnItsCaller() {
        Callbacks.on(Runnable::run, Long.MAX_VALUE).execute(this::run);
        assertThat(ranOn).isCompletedWithValue(Thread.currentThread());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void oneThatOnlySeemedToHaveNoneLosesNoCallback(boolean rejects) {
        var probed = new AtomicBoolean();
        Executor eventThread = task -> {
            if (!probed.getAndSet(true)) {
                task.run();
            } else if (rejects) {
                throw new RejectedExecutionException();
            }
        };
        Callbacks.on(eventThread, Scheduler.MS).execute(this::run);
        assertRanElsewhere();
    }

    private void run() {
        ranOn.complete(Thread.currentThread());
    }

    private void assertRanElsewhere() {
        assertThat(ranOn.join()).isNotEqualTo(Thread.currentThread());
    }
}
