package dev.tidepool.server;

import dev.tidepool.env.Timeouts;
import dev.tidepool.transport.Daemons;
import dev.tidepool.transport.system.NativeLibraries;
import dev.tidepool.transport.system.ThreadPriorities;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Runs a starting node ahead of the other threads on its cores until its seats count again, since its cells lack a member
 * meanwhile. It has no effect where Linux lets the process raise no priority. See journal/refill-on-starved-cores.md.
 */
public final class HeadStart {
    /** About nine times the share of a core. */
    private static final int NICE = -10;

    /** The JVM starts each thread at the usual priority, so new ones are looked for this often. */
    private static final long LOOK_MS = 100;

    private static final CountDownLatch OVER = new CountDownLatch(1);

    /** By thread, its nice value before it was raised. */
    private final Map<Integer, Integer> usual = new HashMap<>();

    private HeadStart() {}

    /** Only for a process that is one node. */
    public static void begin() {
        try {
            NativeLibraries.require();
            var start = new HeadStart();
            if (start.raiseNewThreads()) {
                Daemons.start("head-start", start::last);
            }
        } catch (IOException toldByTheStart) {
            end();
        }
    }

    public static void end() {
        OVER.countDown();
    }

    /** Some seats may never come back, so it has a limit too. */
    private void last() {
        long endNs = System.nanoTime() + Timeouts.LONGEST_NS;
        try {
            while (!OVER.await(LOOK_MS, TimeUnit.MILLISECONDS) && System.nanoTime() - endNs < 0) {
                raiseNewThreads();
            }
            for (int thread : ThreadPriorities.names().keySet()) {
                if (ThreadPriorities.of(thread) == NICE) {
                    int before = usual.getOrDefault(thread, NICE);
                    ThreadPriorities.set(thread, before == NICE ? 0 : before); // It may have inherited the raise.
                }
            }
        } catch (IOException | InterruptedException failure) {
            LoggerFactory.getLogger(HeadStart.class).warn("This node keeps the priority of its start", failure);
        }
    }

    private boolean raiseNewThreads() throws IOException {
        boolean raised = false;
        for (Map.Entry<Integer, String> thread : ThreadPriorities.names().entrySet()) {
            if (!usual.containsKey(thread.getKey()) && !thread.getValue().startsWith("tidepool-warm")) {
                usual.put(thread.getKey(), ThreadPriorities.of(thread.getKey()));
                raised |= ThreadPriorities.set(thread.getKey(), NICE);
            }
        }
        return raised;
    }
}
