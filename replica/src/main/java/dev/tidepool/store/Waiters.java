package dev.tidepool.store;

import java.util.ArrayDeque;

/** Tasks that wait for the log to reach a position. They come in the order of their positions. */
final class Waiters {
    private final ArrayDeque<Waiter> queue = new ArrayDeque<>();

    void add(long position, long nowNs, Runnable task) {
        queue.add(new Waiter(position, nowNs, task));
    }

    long longestWaitNs(long nowNs) {
        return queue.isEmpty() ? 0 : nowNs - queue.peek().sinceNs;
    }

    void runUpTo(long position) {
        while (!queue.isEmpty() && queue.peek().position <= position) {
            queue.remove().task.run();
        }
    }

    private record Waiter(long position, long sinceNs, Runnable task) {}
}
