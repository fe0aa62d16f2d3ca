package dev.tidepool.member;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.limits.Gauges;
import dev.tidepool.limits.Growth;
import dev.tidepool.limits.Pressure;
import dev.tidepool.limits.Resource;
import dev.tidepool.limits.Shortage;
import dev.tidepool.store.Store;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How much one node may hold. It counts the rows and never asks the collector, so the same data gives the same answer
 * after a restart, and a delete counts at once. Until it has gauges there is no limit.
 */
public final class Limits {
    private static final long MIB = 1 << 20;
    /** The heap that rows may not have is half of it and half the young generation, but no more than this. */
    private static final long MOST_WORKING_BYTES = 256 * MIB;

    private static final long HALF_YOUNG_BYTES = 16 * MIB;
    /** A checkpoint under load ends with a log of 4.5 times the rows, and spares take a quarter. */
    private static final int DISK_BYTES_PER_ROW_BYTE = 5;
    /** The log's slack, retired segments, and the votes of a storm. */
    private static final long DISK_RESERVE_BYTES = 12 * MIB;
    /** Pressure eases only this far below where it began, so that a node on the line does not flap. */
    private static final int EASING_PERCENT = 2;

    private final Store store;
    private long memoryCapacityBytes = Long.MAX_VALUE;
    private long diskCapacityBytes = Long.MAX_VALUE;
    private long descriptorsPercent;
    /** Past this, taking in more would end the process. */
    private long ceilingBytes = Long.MAX_VALUE;
    /** With fewer bytes of rows there is no shortage. */
    private long calmBelowBytes = Long.MAX_VALUE;

    private @Nullable Shortage shortage;
    private Runnable whileFull = () -> {};
    private boolean outOfHeap;
    private Consumer<Boolean> onOutOfHeap = now -> {};

    /** What waits for a member to take a state. */
    public enum Need {
        NONE,
        ROUND,
        FAILOVER;

        static Need ofRound(boolean forFailover) {
            return forFailover ? FAILOVER : ROUND;
        }
    }

    public Limits(Store store) {
        this.store = store;
    }

    /** The part of a heap that is kept for all but rows: queues, caches, connections and garbage. */
    public static long workingBytes(long heapBytes) {
        return Math.min(MOST_WORKING_BYTES, heapBytes / 2 + HALF_YOUNG_BYTES);
    }

    /** How many more descriptors connections may take, so that they alone never cause a shortage. */
    public static long spareDescriptors(long open, long max) {
        return max * (Pressure.NEAR.fromPercent - 10) / 100 - open;
    }

    public void measured(Gauges gauges) {
        long workingBytes = workingBytes(gauges.heapBytes());
        memoryCapacityBytes = Math.max(1, gauges.heapBytes() - workingBytes);
        ceilingBytes = memoryCapacityBytes + workingBytes / 4;
        diskCapacityBytes = Math.max(1, (gauges.diskBytes() - DISK_RESERVE_BYTES) / DISK_BYTES_PER_ROW_BYTE);
        descriptorsPercent = 100 * gauges.openDescriptors() / gauges.maxDescriptors();
        int calmPercent = Pressure.NEAR.fromPercent - EASING_PERCENT;
        calmBelowBytes = descriptorsPercent >= calmPercent
                ? 0
                : Math.min(memoryCapacityBytes, diskCapacityBytes) / 100 * calmPercent;
        shortage = shortage();
        if (refusesGrowth()) {
            whileFull.run();
        }
        // It ends only well below where it began, since each change makes all nodes count their cells.
        if (outOfHeap ? store.heapBytes() < memoryCapacityBytes : !canCatchUp()) {
            outOfHeap = !outOfHeap;
            onOutOfHeap.accept(outOfHeap);
        }
    }

    /** The listener hears when the node can no longer {@linkplain #canCatchUp catch up}, and when it has room again. */
    public void onOutOfHeap(Consumer<Boolean> listener) {
        onOutOfHeap = listener;
    }

    /** The listener hears of each measurement that finds the node full. */
    public void whileFull(Runnable listener) {
        whileFull = listener;
    }

    /** How many more bytes of rows the node can take with no warning. */
    public long ampleBytes() {
        return Math.max(0, calmBelowBytes - store.heapBytes());
    }

    /** Null while there is none, which takes one comparison to find. */
    public @Nullable Shortage shortage() {
        return store.heapBytes() < calmBelowBytes ? null : assess();
    }

    /** What askers are told. A mere warning is none of their business. */
    public @Nullable Shortage notice() {
        return refusesGrowth() ? shortage : null;
    }

    /** How much of what the node allows itself is in use. It can be over 100. */
    public long usedPercent(Resource resource) {
        return switch (resource) {
            case MEMORY -> 100 * store.heapBytes() / memoryCapacityBytes;
            case DISK -> 100 * store.heapBytes() / diskCapacityBytes;
            case DESCRIPTORS -> descriptorsPercent;
        };
    }

    public boolean refusesGrowth() {
        return reached(Pressure.FULL);
    }

    /** Whether the node takes a seat in a cell of which it holds nothing. */
    public boolean admitsCell(boolean hasNoSlack) {
        return !reached(hasNoSlack ? Pressure.EXHAUSTED : Pressure.FULL);
    }

    /** A failover's vote is never refused, as it may be finishing a slot that others have voted in. */
    public boolean admitsVote(Batch value, CellState before, boolean forFailover) {
        return !reached(Pressure.EXHAUSTED) || forFailover || before.isSystem() || !Growth.in(value, before);
    }

    /** Whether the node takes in a newer state. If not it stays behind, like a member that missed the news, until a round needs it. */
    public boolean admitsState(@Nullable CellState held, CellState newer, Need need) {
        if (!reached(Pressure.EXHAUSTED) || newer.isSystem()) {
            return true;
        }
        boolean grows = held == null ? Growth.bytes(newer) > 0 : Growth.between(held, newer);
        if (need == Need.FAILOVER || (held != null && held.generation() < newer.generation())) {
            return !grows || store.heapBytes() < ceilingBytes;
        }
        return !grows || (need == Need.ROUND && canCatchUp());
    }

    /** Whether any round may bring it a larger state. Half of the last room is left to failovers. */
    public boolean canCatchUp() {
        return store.heapBytes() < memoryCapacityBytes / 2 + ceilingBytes / 2;
    }

    private boolean reached(Pressure pressure) {
        Shortage now = shortage();
        return now != null && now.pressure().atLeast(pressure);
    }

    private @Nullable Shortage assess() {
        Shortage before = shortage;
        Resource worst = Resource.MEMORY;
        long worstPercent = 0;
        for (int i = 0; i < Resource.ALL.size(); i++) {
            Resource resource = Resource.ALL.get(i);
            // Rows take no descriptors, so falling behind on them would free none.
            long percent = resource == Resource.DESCRIPTORS
                    ? Math.min(descriptorsPercent, Pressure.FULL.fromPercent)
                    : usedPercent(resource);
            if (percent > worstPercent) {
                worst = resource;
                worstPercent = percent;
            }
        }
        Pressure pressure = Pressure.at(worstPercent);
        if (before != null && !pressure.atLeast(before.pressure())) {
            pressure = Pressure.at(worstPercent + EASING_PERCENT);
        }
        if (before == null || before.resource() != worst || before.pressure() != pressure) {
            shortage = pressure == Pressure.NONE ? null : new Shortage(worst, pressure);
        }
        return shortage;
    }
}
