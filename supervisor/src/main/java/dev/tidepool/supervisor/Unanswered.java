package dev.tidepool.supervisor;

import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A guest's requests that have no whole answer yet, and the tunnel that has them. Thread-safe. */
final class Unanswered {
    /** The largest write fits. A further request waits in the guest's socket. */
    private static final int MAX_BYTES = Passage.MAX_WRITE_BYTES;

    /** A request that follows an answer more closely may have waited in the socket behind it. */
    static final long REST_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** By cookie, each with its data. */
    private final Map<Long, byte[]> requests = new LinkedHashMap<>();

    private @Nullable Tunnel tunnel;
    private long bytes;
    private boolean ended;
    private long emptiedNs = System.nanoTime();
    private long busySinceNs = emptiedNs;

    synchronized void awaitRoomFor(int more) throws IOException {
        await(() -> requests.isEmpty() || (bytes + more <= MAX_BYTES && requests.size() < Passage.MAX_UNANSWERED));
    }

    synchronized void awaitNone() throws IOException {
        await(requests::isEmpty);
    }

    synchronized void awaitSome() throws IOException {
        await(() -> !requests.isEmpty());
    }

    synchronized boolean isEmpty() {
        return requests.isEmpty();
    }

    /** Returns the tunnel in which it is queued, if there is one. */
    synchronized @Nullable Tunnel add(byte[] request, long sentNs) throws Refusal {
        busySinceNs = requests.isEmpty() && sentNs - emptiedNs > REST_NS ? sentNs : busySinceNs;
        if (requests.putIfAbsent(ByteBuffer.wrap(request).getLong(8), request) != null) {
            throw new Refusal("two of its requests have the same cookie");
        }
        bytes += request.length;
        if (tunnel != null) {
            tunnel.queue(request);
        } else {
            notifyAll();
        }
        return tunnel;
    }

    synchronized ByteBuffer get(long cookie) throws Refusal {
        byte[] request = requests.get(cookie);
        if (request == null) {
            throw new Refusal("the primary answers what was not asked");
        }
        return ByteBuffer.wrap(request);
    }

    synchronized void remove(long cookie) {
        bytes -= Objects.requireNonNull(requests.remove(cookie)).length;
        emptiedNs = System.nanoTime();
        notifyAll();
    }

    synchronized List<Long> cookiesOfWrites() {
        return requests.keySet().stream()
                .filter(cookie -> !Passage.HARMLESS.contains(
                        (int) ByteBuffer.wrap(requests.get(cookie)).getShort(6)))
                .toList();
    }

    /** The guest sent none of them longer ago. */
    synchronized long ageNs() {
        return System.nanoTime() - busySinceNs;
    }

    /** Queues them all there, and each later one behind them. */
    synchronized void moveTo(@Nullable Tunnel next) {
        tunnel = next;
        if (next != null) {
            requests.values().forEach(next::queue);
        }
    }

    synchronized void end() {
        ended = true;
        notifyAll();
    }

    private void await(BooleanSupplier condition) throws IOException {
        try {
            while (!ended && !condition.getAsBoolean()) {
                wait();
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
        if (ended) {
            throw new EOFException("the session has ended");
        }
    }
}
