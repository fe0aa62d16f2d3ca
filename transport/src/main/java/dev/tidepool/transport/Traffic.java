package dev.tidepool.transport;

import java.util.EnumMap;
import java.util.concurrent.atomic.AtomicLongArray;

/** What became of one socket's packets. Any thread may read. */
public final class Traffic {
    private final AtomicLongArray counts = new AtomicLongArray(Count.values().length);

    Traffic() {}

    public long get(Count count) {
        return counts.get(index(count));
    }

    void add(Count count) {
        counts.incrementAndGet(index(count));
    }

    void add(Count count, int packets) {
        counts.addAndGet(index(count), packets);
    }

    @SuppressWarnings("EnumOrdinal") // Never leaves this process.
    private static int index(Count count) {
        return count.ordinal();
    }

    @Override
    public String toString() {
        var all = new EnumMap<Count, Long>(Count.class);
        for (Count count : Count.values()) {
            all.put(count, get(count));
        }
        return all.toString();
    }

    /** All count packets, except the two that say otherwise. */
    public enum Count {
        SENT,
        /** Read from the socket, whatever became of them. */
        RECEIVED,
        /** The kernel had no route, or its buffer was full, or a message was held for a silent node in vain. */
        UNSENT,
        /** Messages to a node whose address is unknown. */
        UNADDRESSED,
        /** Messages above the size limit. */
        OVERSIZED,
        MALFORMED,
        /** Damaged, of another cluster, or under a key that is not in the ring. */
        UNAUTHENTIC,
        REPLAYED,
        /** Meant for a node or session that is not here. */
        MISDIRECTED,
        /** Dropped by a {@link LinkFilter}. */
        FILTERED
    }
}
