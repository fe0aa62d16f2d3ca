package dev.tidepool.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The writes on their way to the loop, by volume. A promote passes all other work there, so it takes its volume's earlier
 * writes along. Any thread may use it.
 */
final class WritesInTransit {
    private final Map<String, ArrayDeque<Write>> lines = new HashMap<>();
    private long count;

    private record Write(long number, Runnable task) {}

    /** If this throws, the task never runs. */
    void handOver(String volume, Runnable task, Executor loop) {
        Write write = join(volume, task);
        try {
            loop.execute(() -> {
                for (Write next = takeUpTo(volume, write); next != null; next = takeUpTo(volume, write)) {
                    next.task.run();
                }
            });
        } catch (RejectedExecutionException e) {
            if (leave(volume, write)) {
                throw e;
            }
        }
    }

    private synchronized Write join(String volume, Runnable task) {
        var write = new Write(++count, task);
        lines.computeIfAbsent(volume, any -> new ArrayDeque<>(1)).add(write);
        return write;
    }

    private synchronized @Nullable Write takeUpTo(String volume, Write last) {
        ArrayDeque<Write> line = lines.get(volume);
        Write first = line == null ? null : line.getFirst();
        return first != null && first.number <= last.number && leave(volume, first) ? first : null;
    }

    /** False if a later write has taken it along already. */
    private synchronized boolean leave(String volume, Write write) {
        ArrayDeque<Write> line = lines.get(volume);
        boolean left = line != null && line.remove(write);
        if (line != null && line.isEmpty()) {
            lines.remove(volume);
        }
        return left;
    }
}
