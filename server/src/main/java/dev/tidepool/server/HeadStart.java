package dev.tidepool.server;

import dev.tidepool.env.Timeouts;
import dev.tidepool.transport.Daemons;
import dev.tidepool.transport.system.NativeLibraries;
import dev.tidepool.transport.system.ThreadPriorities;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/**
 * Runs a starting node ahead of the other threads on its cores until its seats count again, since its cells lack a member
 * meanwhile. A partner that it has to wait for runs ahead too. It has no effect where Linux lets the process raise no priority. See journal/refill-on-starved-cores.md.
 */
public final class HeadStart {
    private static final int STARTING_NICE = ThreadPriorities.AHEAD;

    /** About three times the share of a core. With more, a dozen partners starved the JVMs that had yet to raise themselves. */
    private static final int HELPING_NICE = -5;

    /** The JVM starts each thread at the usual priority, so new ones are looked for this often. */
    private static final long LOOK_MS = 100;

    private static final Semaphore WANTED = new Semaphore(0);

    /** Some seats may never come back, so the start has a limit too. */
    private static final AtomicLong START_ENDS_NS = new AtomicLong(System.nanoTime() + Timeouts.LONGEST_NS);

    private static final AtomicLong HELP_ENDS_NS = new AtomicLong(System.nanoTime());

    /** By thread, its nice value before it was raised. */
    private final Map<Integer, Integer> usual = new HashMap<>();

    private int nice = STARTING_NICE;

    private HeadStart() {}

    /** Only for a process that is one node. */
    public static void begin() {
        try {
            NativeLibraries.require();
            var start = new HeadStart();
            if (start.raiseAll()) {
                Daemons.start("head-start", start::follow);
            }
        } catch (IOException toldByTheStart) {
            end();
        }
    }

    public static void end() {
        START_ENDS_NS.set(System.nanoTime());
    }

    /** The node lacks a core, and a partner that is regaining its seats waits for it. */
    public static void help() {
        HELP_ENDS_NS.set(System.nanoTime() + Timeouts.USUAL_NS);
        if (WANTED.availablePermits() == 0) {
            WANTED.release();
        }
    }

    private void follow() {
        try {
            while (true) {
                if (START_ENDS_NS.get() - System.nanoTime() <= 0 && nice == STARTING_NICE) {
                    lowerAll();
                    nice = HELPING_NICE;
                }
                if (nice == STARTING_NICE || HELP_ENDS_NS.get() - System.nanoTime() > 0) {
                    if (nice == STARTING_NICE || usual.isEmpty()) {
                        raiseAll();
                    }
                    Thread.sleep(LOOK_MS);
                } else {
                    lowerAll();
                    WANTED.acquire();
                }
            }
        } catch (IOException | InterruptedException failure) {
            LoggerFactory.getLogger(HeadStart.class).warn("This node keeps the priority that it has now", failure);
        }
    }

    private void lowerAll() throws IOException {
        for (int thread : ThreadPriorities.names().keySet()) {
            if (ThreadPriorities.of(thread) == nice) {
                ThreadPriorities.set(thread, usual.getOrDefault(thread, 0));
            }
        }
        usual.clear();
    }

    /** A raise can be undone: by the JVM just after it has made the thread, or by a loop after a wave. */
    private boolean raiseAll() throws IOException {
        boolean raised = false;
        for (Map.Entry<Integer, String> thread : ThreadPriorities.names().entrySet()) {
            int now = ThreadPriorities.of(thread.getKey());
            boolean givesWay =
                    now >= ThreadPriorities.COMPILER_NICE || thread.getValue().startsWith("tidepool-warm");
            if (now > nice && !givesWay) {
                usual.put(thread.getKey(), now);
                raised |= ThreadPriorities.set(thread.getKey(), nice);
            }
        }
        return raised;
    }
}
