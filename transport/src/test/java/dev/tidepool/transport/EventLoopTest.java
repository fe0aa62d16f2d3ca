package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventLoopTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private EventLoop loop;

    @BeforeEach
    void start() throws IOException {
        loop = EventLoop.start("test", failure::complete);
    }

    @AfterEach
    void stop() {
        loop.close();
    }

    @Test
    void soonRunsBeforeTimersAndNoTimerRunsEarly() throws Exception {
        var order = new ArrayList<String>();
        var waitedNs = new CompletableFuture<Long>();
        loop.execute(() -> {
            long startNs = loop.nowNs();
            loop.after(0, () -> order.add("next turn"));
            loop.after(0, () -> order.add("cancelled")).cancel();
            loop.after(1_500_000, () -> waitedNs.complete(loop.nowNs() - startNs));
            loop.soon(() -> order.add("soon"));
        });
        assertThat(waitedNs.get()).isGreaterThanOrEqualTo(1_500_000);
        assertThat(order).containsExactly("soon", "next turn");
    }

    @Test
    void endlessChainOfSoonTasksStarvesNobody() {
        loop.runAndWait(this::again);
        assertThat(loop.call(loop::isCurrent)).isTrue();
    }

    @Test
    void urgentTasksOvertakeABacklogInTheirOwnOrder() {
        var order = new ArrayList<String>();
        loop.runAndWait(() -> {
            loop.execute(() -> order.add("ordinary"));
            loop.executeFirst(() -> order.add("first"));
            loop.executeFirst(() -> order.add("second"));
        });
        assertThat(loop.call(order::toString)).isEqualTo("[first, second, ordinary]");
    }

    @Test
    void aBacklogOfUrgentTasksDoesNotStarveTheOthers() {
        var order = new ArrayList<String>();
        loop.runAndWait(() -> {
            loop.execute(() -> order.add("ordinary"));
            for (int i = 0; i < 1_000; i++) {
                loop.executeFirst(() -> order.add("urgent"));
            }
        });
        assertThat(loop.call(() -> order.indexOf("ordinary"))).isBetween(1, 100);
    }

    @Test
    void noWakeUpIsLost() {
        for (int i = 0; i < 5_000; i++) {
            assertThat(loop.call(loop::isCurrent)).isTrue();
        }
    }

    @Test
    void throwableEndsTheLoopAndIsReported() throws Exception {
        loop.execute(() -> Invariant.check(false, "a bug"));
        assertThat(failure.get()).hasMessage("a bug");
        assertThatThrownBy(() -> loop.call(() -> 1)).isInstanceOf(RejectedExecutionException.class);
    }

    @Test
    void cancelledTimersLeaveAtOnceAndTheRestFireInOrder() {
        var heap = new TimerHeap();
        var random = new SplittableRandom(1);
        var fired = new ArrayList<Long>();
        var timers = new ArrayList<Scheduler.Timer>();
        random.longs(10_000, 0, 1_000).forEach(at -> timers.add(heap.add(at, () -> fired.add(at))));
        timers.subList(0, 6_000).forEach(Scheduler.Timer::cancel);
        assertThat(heap.size()).isEqualTo(4_000);
        while (heap.size() > 0) {
            heap.takeDue(1_000, heap.added()).run();
            timers.get(0).cancel();
        }
        assertThat(fired).hasSize(4_000).isSorted();
    }

    private void again() {
        loop.soon(this::again);
    }
}
