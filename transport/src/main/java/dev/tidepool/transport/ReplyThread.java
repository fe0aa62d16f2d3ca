package dev.tidepool.transport;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Seals and sends a busy node's replies, which would take a third of its loop's time. A storm falls on a few nodes, so
 * their loops set its length while other cores are idle. Requests stay on the loop, since only they must keep order.
 */
final class ReplyThread {
    /** Waking the thread costs about as much as sending four packets. */
    static final int LEAST_BURST = 8;

    /** About 10 ms of work. Past it the loop sends too. */
    private static final int MAX_WAITING = 1_024;

    private static final int IDLE_SECONDS = 60;

    private final PacketWriter writer;
    private final AtomicInteger waiting = new AtomicInteger();
    private final Executor thread =
            new ThreadPoolExecutor(0, 1, IDLE_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), task -> {
                var started = new Thread(task, "tidepool-replies");
                started.setDaemon(true);
                return started;
            });
    private List<Reply> burst = new ArrayList<>();

    /** The writer must be used by nobody else. */
    ReplyThread(PacketWriter writer) {
        this.writer = writer;
    }

    boolean hasRoom() {
        return waiting.get() < MAX_WAITING;
    }

    void add(Addressee addressee, int noncePrefix, long counter, byte[] payload, int length) {
        burst.add(new Reply(addressee, noncePrefix, counter, Arrays.copyOf(payload, length)));
    }

    /** Hands over what was added. */
    void flush() {
        if (!burst.isEmpty()) {
            List<Reply> replies = burst;
            burst = new ArrayList<>(replies.size());
            waiting.addAndGet(replies.size());
            thread.execute(() -> send(replies));
        }
    }

    private void send(List<Reply> replies) {
        for (Reply reply : replies) {
            writer.write(reply.addressee, reply.noncePrefix, reply.counter, reply.payload, reply.payload.length);
        }
        waiting.addAndGet(-replies.size());
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared, and the array is its own.
    private record Reply(Addressee addressee, int noncePrefix, long counter, byte[] payload) {}
}
