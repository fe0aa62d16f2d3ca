package dev.tidepool.transport;

import dev.tidepool.transport.system.Datagrams;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a busy node's replies to the kernel, which would take a third of its loop's time. A storm falls on a few nodes,
 * so their loops set its length while other cores are idle. Requests stay on the loop, since only they must keep order.
 */
final class ReplyThread {
    /** Waking the thread costs about as much as sending a few packets. */
    static final int LEAST_BURST = 16;

    /** A few milliseconds of work. Past it the loop sends too. */
    private static final int MAX_BATCHES = 16;

    private static final int IDLE_SECONDS = 60;

    private final Consumer<Datagrams> emit;
    private final Queue<Datagrams> empty = new ConcurrentLinkedQueue<>();
    private final Queue<Datagrams> full = new ConcurrentLinkedQueue<>();

    /** Linked at the start, and not in the first wave. */
    private final Runnable sendNext = this::sendNext;

    private final ExecutorService thread =
            new ThreadPoolExecutor(0, 1, IDLE_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), task -> {
                var started = new Thread(task, "tidepool-replies");
                started.setDaemon(true);
                return started;
            });
    private int batches;

    ReplyThread(Consumer<Datagrams> emit) {
        this.emit = emit;
    }

    /** Null if the thread is too far behind. */
    @Nullable
    Datagrams emptyBatch() {
        Datagrams batch = empty.poll();
        if (batch != null || batches == MAX_BATCHES) {
            return batch;
        }
        batches++;
        return Transport.newBatch();
    }

    void send(Datagrams batch) {
        full.add(batch);
        try {
            thread.execute(sendNext);
        } catch (OutOfMemoryError noThread) {
            sendNext();
        }
    }

    private void sendNext() {
        Datagrams batch = full.poll();
        if (batch != null) {
            emit.accept(batch);
            empty.add(batch);
        }
    }

    /** Waits for what was handed over. */
    void close() {
        if (batches > 0) {
            CompletableFuture.runAsync(() -> {}, thread).join();
        }
        thread.shutdown();
    }
}
