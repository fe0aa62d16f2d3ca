package dev.tidepool.transport.system;

import java.io.IOException;

/** Linux's {@code CLOCK_BOOTTIME}. Unlike {@link System#nanoTime}, it runs on while the machine is suspended. Thread-safe. */
public final class BootClock {
    private static final int CLOCK_BOOTTIME = 7;

    private final NativeBuffer time;

    public BootClock() throws IOException {
        NativeLibraries.require();
        time = NativeBuffer.forStructs(2 * Long.BYTES);
        Libc.check(Libc.CLOCK_GETTIME.call(CLOCK_BOOTTIME, time.address()));
    }

    public synchronized long nowMs() {
        Libc.CLOCK_GETTIME.call(CLOCK_BOOTTIME, time.address());
        return time.bytes.getLong(0) * 1_000 + time.bytes.getLong(Long.BYTES) / 1_000_000;
    }
}
