package dev.tidepool.server;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.WaveGauge;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses when the JVM collects its whole heap, which stops the node for a tenth of a second or more. The JVM would do it
 * once the heap has grown: in a storm, and on all members of a cell at once. See journal/collections.md. Loop thread only.
 */
public final class FullCollections {
    /** The garbage that is worth a collection is from once to twice this, or half of the rows if that is more. */
    private static final long LEAST_GARBAGE_BYTES = 32 << 20;

    /** A storm that goes on and on must not have the garbage take the whole heap. */
    private static final int TIMES_MORE_IN_STORM = 2;

    private final Scheduler scheduler;
    private final Heap heap;
    private final WaveGauge waves;

    /** What the last collection left besides the rows. */
    private long otherLiveBytes;

    /** Members have the same garbage at the same time, so only chance puts them out of step. */
    private double patience = drawPatience();

    interface Heap {
        /** In use in the old generation. */
        long oldBytes();

        long rowBytes();

        void collect();
    }

    FullCollections(Scheduler scheduler, Heap heap, WaveGauge waves) {
        this.scheduler = scheduler;
        this.heap = heap;
        this.waves = waves;
    }

    /** For a node that has its JVM to itself. Any collector but the serial one is left to its own timing. */
    public static void scheduleFor(NodeProcess node) {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (pool.getName().equals("Tenured Gen")) {
                WaveGauge waves = node.node().dispatcher().waves();
                node.loop().execute(new FullCollections(node.loop(), new SerialHeap(pool, node), waves)::watch);
            }
        }
    }

    private void watch() {
        collectIfDue();
        scheduler.after(Scheduler.SECOND, this::watch);
    }

    void collectIfDue() {
        long garbageBytes = heap.oldBytes() - heap.rowBytes() - otherLiveBytes;
        double dueBytes = patience * Math.max(LEAST_GARBAGE_BYTES, heap.rowBytes() / 2);
        if (garbageBytes >= dueBytes * (waves.stormLeftNs() > 0 ? TIMES_MORE_IN_STORM : 1) && !waves.isAtCrest()) {
            heap.collect();
            otherLiveBytes = heap.oldBytes() - heap.rowBytes();
            patience = drawPatience();
        }
    }

    private static double drawPatience() {
        return ThreadLocalRandom.current().nextDouble(1, 2);
    }

    private record SerialHeap(MemoryPoolMXBean old, NodeProcess node) implements Heap {
        @Override
        public long oldBytes() {
            return old.getUsage().getUsed();
        }

        @Override
        public long rowBytes() {
            return node.store().heapBytes();
        }

        @Override
        public void collect() {
            System.gc();
        }
    }
}
