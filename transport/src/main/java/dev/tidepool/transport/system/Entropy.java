package dev.tidepool.transport.system;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Random numbers straight from the kernel, of which the process keeps none for later. */
public final class Entropy {
    private static final ThreadLocal<NativeBuffer> DRAWN = ThreadLocal.withInitial(() -> new NativeBuffer(Long.BYTES));

    private Entropy() {}

    public static long nextLong() {
        try {
            NativeLibraries.require();
            NativeBuffer drawn = DRAWN.get();
            int count;
            do {
                count = Libc.count(Libc.GETRANDOM.call(drawn.address(), Long.BYTES));
            } while (count < Long.BYTES);
            return drawn.bytes.getLong(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
