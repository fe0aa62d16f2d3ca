package dev.tidepool.server;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.transport.Daemons;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Keeps most of a large young generation free for the next wave of failovers, which then needs no collection. One pause in
 * a wave holds up every cell that the node votes in. See journal/calm-waves.md. Loop thread only.
 */
public final class YoungCollections {
    /** What the launcher has added to the young generation and the heap, if anything. */
    private static final long ROOM_BYTES = Long.getLong("tidepool.wave-room-mib", 0) << 20;

    /** As much as a small node collects at once, so the pauses between waves are as short. */
    private static final long USUAL_BYTES = 24 << 20;

    private static final int FILLER_BYTES = 1 << 18;

    /** The attaches of one wave fill the space for the next. */
    private static final long LOOK_IN_STORM_NS = 200 * Scheduler.MS;

    @SuppressWarnings("unused") // Only written, so that no compiler can leave the filling out.
    private static volatile byte[] filler = {};

    private final Scheduler scheduler;
    private final WaveGauge waves;
    private final Supplier<MemoryUsage> eden;
    private final LongConsumer fill;

    YoungCollections(Scheduler scheduler, WaveGauge waves, Supplier<MemoryUsage> eden, LongConsumer fill) {
        this.scheduler = scheduler;
        this.waves = waves;
        this.eden = eden;
        this.fill = fill;
    }

    /** The heap, less the room that is kept free. */
    static long usableHeapBytes() {
        return Runtime.getRuntime().maxMemory() - ROOM_BYTES;
    }

    /** For a node that has its JVM to itself. Any collector but the serial one is left to its own timing. */
    public static void scheduleFor(NodeProcess node) {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (ROOM_BYTES > 0 && pool.getName().equals("Eden Space")) {
                Executor thread = Executors.newSingleThreadExecutor(Daemons.named("tidepool-filler"));
                WaveGauge waves = node.node().dispatcher().waves();
                LongConsumer fill = bytes -> thread.execute(() -> litter(bytes));
                node.loop().execute(new YoungCollections(node.loop(), waves, pool::getUsage, fill)::watch);
            }
        }
    }

    void watch() {
        MemoryUsage usage = eden.get();
        if (usage.getUsed() >= USUAL_BYTES && !waves.isAtCrest()) {
            fill.accept(usage.getCommitted() - usage.getUsed());
        }
        scheduler.after(waves.stormLeftNs() > 0 ? LOOK_IN_STORM_NS : Scheduler.SECOND, this::watch);
    }

    /** The JVM has no call that collects only the young generation. */
    private static void litter(long bytes) {
        for (long left = bytes; left >= 0; left -= FILLER_BYTES) {
            filler = new byte[FILLER_BYTES];
        }
    }
}
