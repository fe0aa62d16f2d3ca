package dev.tidepool.server.drill;

import dev.tidepool.env.Scheduler;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Has a warm-up work in short spells. After each it waits for the compiler. On few cores much of the warm-up would
 * otherwise be interpreted, at several times the cost.
 */
final class Breaks {
    private static final long SPELL_NS = 100 * Scheduler.MS;
    private static final long COMPILER_IDLE_NS = 20 * Scheduler.MS;

    /** A node that serves meanwhile may keep the compiler busy for good. */
    private static final int MOST_WAITS_FOR_COMPILER = 10;

    /** Null in a JVM that only interprets. */
    private static final @Nullable CompilationMXBean COMPILER = ManagementFactory.getCompilationMXBean();

    private final long spellNs;
    private final int restPerWork;
    private long spellBeganNs = System.nanoTime();

    private Breaks(long spellNs, int restPerWork) {
        this.spellNs = spellNs;
        this.restPerWork = restPerWork;
    }

    static Breaks forCompiler() {
        return new Breaks(SPELL_NS, 0);
    }

    /** Leaves a node and its neighbours nine tenths of the time. Spells are timed by the clock, so a busy core does less in each. */
    static Breaks forServingNode() {
        return new Breaks(SPELL_NS / 10, 9);
    }

    void takeIfDue() {
        long workedNs = System.nanoTime() - spellBeganNs;
        if (workedNs >= spellNs) {
            LockSupport.parkNanos(restPerWork * workedNs);
            awaitCompiler();
            spellBeganNs = System.nanoTime();
        }
    }

    private static void awaitCompiler() {
        for (int i = 0; i < MOST_WAITS_FOR_COMPILER && COMPILER != null; i++) {
            long compiledMs = COMPILER.getTotalCompilationTime();
            LockSupport.parkNanos(COMPILER_IDLE_NS);
            if (COMPILER.getTotalCompilationTime() == compiledMs) {
                return;
            }
        }
    }
}
