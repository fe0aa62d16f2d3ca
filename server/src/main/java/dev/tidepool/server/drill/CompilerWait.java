package dev.tidepool.server.drill;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets the compiler catch up with a warm-up. It runs behind all other threads, so on a machine with few cores the
 * warm-up would otherwise be interpreted to its end, at several times the cost, and leave its code half compiled.
 */
final class CompilerWait {
    private static final long IDLE_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A node that serves meanwhile may keep the compiler busy for good. */
    private static final int MOST_WAITS = 50;

    /** Null in a JVM that only interprets. */
    private static final @Nullable CompilationMXBean COMPILER = ManagementFactory.getCompilationMXBean();

    private CompilerWait() {}

    static void untilIdle() {
        for (int i = 0; i < MOST_WAITS && COMPILER != null; i++) {
            long compiledMs = COMPILER.getTotalCompilationTime();
            LockSupport.parkNanos(IDLE_NS);
            if (COMPILER.getTotalCompilationTime() == compiledMs) {
                return;
            }
        }
    }
}
