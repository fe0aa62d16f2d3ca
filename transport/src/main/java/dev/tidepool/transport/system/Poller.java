package dev.tidepool.transport.system;

import java.io.IOException;

/**
 * Lets one thread sleep until a socket has a datagram or another thread wakes it. It uses {@code poll}, since
 * {@code epoll} has the kernel do work for each packet in or out even while nobody sleeps.
 */
public final class Poller implements AutoCloseable {
    // A pollfd.
    private static final int ENTRY_BYTES = 8;
    private static final int WANTED = 4;
    private static final int HAPPENED = 6;
    private static final short POLLIN = 1;

    /** The 1 that is added to the wake-up counter, and room to read the counter. */
    private final NativeBuffer words = NativeBuffer.forStructs(2 * Long.BYTES);

    private NativeBuffer entries = NativeBuffer.forStructs(0);
    private int counter;

    public Poller() throws IOException {
        words.bytes.putLong(0, 1);
        counter = Libc.check(Libc.EVENTFD.call(0, Libc.NONBLOCK_CLOEXEC));
        watch(counter);
    }

    public void watch(UdpSocket socket) {
        watch(socket.descriptor());
    }

    private void watch(int descriptor) {
        int at = entries.bytes.capacity();
        var more = NativeBuffer.forStructs(at + ENTRY_BYTES);
        more.bytes.put(0, entries.bytes, 0, at).putInt(at, descriptor).putShort(at + WANTED, POLLIN);
        entries = more;
    }

    public void forget(UdpSocket socket) {
        int last = entries.bytes.capacity() - ENTRY_BYTES;
        var fewer = NativeBuffer.forStructs(last);
        for (int from = 0, to = 0; from <= last; from += ENTRY_BYTES) {
            if (entries.bytes.getInt(from) != socket.descriptor()) {
                fewer.bytes.put(to, entries.bytes, from, ENTRY_BYTES);
                to += ENTRY_BYTES;
            }
        }
        entries = fewer;
    }

    /** It may return early. */
    public void sleep(long timeoutMs) throws IOException {
        int ready = Libc.count(Libc.POLL.call(
                entries.address(), entries.bytes.capacity() / ENTRY_BYTES, Math.min(timeoutMs, Integer.MAX_VALUE)));
        if (ready > 0 && entries.bytes.getShort(HAPPENED) != 0) {
            Libc.READ.call(counter, words.addressOf(Long.BYTES, Long.BYTES), Long.BYTES);
        }
    }

    /** Ends the current or next sleep. Any thread may call it, and the lock keeps it from a reused descriptor. */
    public synchronized void wake() {
        Libc.WRITE.call(counter, words.address(), Long.BYTES);
    }

    @Override
    public synchronized void close() {
        Libc.CLOSE.call(counter);
        counter = Libc.CLOSED;
    }
}
