package dev.tidepool.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The calls that wait for one listener. One task at a time makes them, so a slow listener holds only one thread. */
final class Mailbox {
    private final Executor callbacks;
    private final Map<Object, Runnable> waiting = new LinkedHashMap<>();
    private boolean delivering;
    private boolean closed;

    Mailbox(Executor callbacks) {
        this.callbacks = callbacks;
    }

    /** The call takes the place of a waiting one with the same key. */
    void post(Object key, Runnable call) {
        synchronized (this) {
            if (closed || waiting.put(key, call) != null || delivering) {
                return;
            }
            delivering = true;
        }
        callbacks.execute(() -> {
            for (Runnable next = take(); next != null; next = take()) {
                Callbacks.contain(next);
            }
        });
    }

    synchronized void withdraw(Object key) {
        waiting.remove(key);
    }

    synchronized void close() {
        closed = true;
        waiting.clear();
    }

    private synchronized @Nullable Runnable take() {
        delivering = !waiting.isEmpty();
        return delivering ? waiting.remove(waiting.keySet().iterator().next()) : null;
    }
}
