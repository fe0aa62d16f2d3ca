package dev.tidepool.transport.system;

import java.nio.charset.StandardCharsets;

/** What Linux tells of a thread's waits for a core. The JDK's files would be compiled in mid-wave. One thread at a time. */
public final class RunQueue {
    /** It has three numbers: the time on a core, the time in the queue, and the count of turns. */
    private static final byte[] PATH = "/proc/thread-self/schedstat\0".getBytes(StandardCharsets.US_ASCII);

    private static final int TEXT_BYTES = 64;

    private final NativeBuffer memory = new NativeBuffer(TEXT_BYTES + PATH.length);

    public RunQueue() {
        memory.bytes.put(TEXT_BYTES, PATH);
    }

    /** Since the calling thread began, or 0 if the kernel does not say. */
    public long waitedNs() {
        int file = (int) Libc.OPEN.call(memory.addressOf(TEXT_BYTES, PATH.length), Libc.NONBLOCK_CLOEXEC);
        long length = Libc.READ.call(file, memory.address(), TEXT_BYTES);
        Libc.CLOSE.call(file);
        long waitedNs = 0;
        for (int at = 0, spaces = 0; at < length; at++) {
            byte next = memory.bytes.get(at);
            if (next == ' ') {
                spaces++;
            } else if (spaces == 1) {
                waitedNs = 10 * waitedNs + next - '0';
            }
        }
        return waitedNs;
    }
}
