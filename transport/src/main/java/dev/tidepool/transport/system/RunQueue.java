package dev.tidepool.transport.system;

import java.nio.charset.StandardCharsets;

/** Tells how long one thread has waited for a core while it was ready to run. Only that thread may use it. */
public final class RunQueue implements AutoCloseable {
    /** Three numbers: the time run, the time waited, and how often the thread got a core. */
    private static final String STATISTICS = "/proc/thread-self/schedstat\0";

    private static final int TEXT_BYTES = 64;
    private static final int READ_ONLY_CLOEXEC = 0x80000;

    private final NativeBuffer text = new NativeBuffer(TEXT_BYTES);
    private int descriptor = Libc.CLOSED;

    /** Until this is called, no thread is watched. */
    public void watchThisThread() {
        text.bytes.put(0, STATISTICS.getBytes(StandardCharsets.US_ASCII));
        descriptor = (int) Libc.OPEN.call(text.address(), READ_ONLY_CLOEXEC);
    }

    /** Since the thread began, or 0 on a kernel that does not count it. */
    public long waitedNs() {
        if (Libc.PREAD.call(descriptor, text.address(), TEXT_BYTES, 0) <= 0) {
            return 0;
        }
        int at = 0;
        while (text.bytes.get(at) != ' ') {
            at++;
        }
        long waitedNs = 0;
        while (text.bytes.get(++at) != ' ') {
            waitedNs = 10 * waitedNs + text.bytes.get(at) - '0';
        }
        return waitedNs;
    }

    @Override
    public void close() {
        Libc.CLOSE.call(descriptor);
    }
}
