package dev.tidepool.clock;

import dev.tidepool.env.Scheduler;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The span of time that has really gone by on this node's disk, counted by the monotonic clock. What expired in it stays
 * expired if the clocks are set back. It takes no part in a jump ahead, so undoing one revives all that the jump ended.
 * It has a start, as the clocks may have been fast at first. See journal/clocks.md.
 */
final class ElapsedSpan {
    private static final long US_PER_SECOND = 1_000_000;

    /** A difference from the cluster's time that lasts this long is believed, and the span starts again. */
    private static final long DOUBT_US = 7 * 86_400 * US_PER_SECOND;

    /** The end gains or loses this part of each second, to make up for drift and for the time that the node was down. */
    private static final int SLEW = 16;

    /** Its row of {@link Table#NODE}. */
    private static final long ROW = 14;

    private static final long SAVE_EVERY_NS = 10 * Scheduler.SECOND;

    private final Store store;
    private volatile @Nullable Span span;
    private long differedUs;
    private long advancedNs;
    private long savedNs;

    private record Span(long startUs, long endUs) {}

    ElapsedSpan(Store store, long nowNs) {
        this.store = store;
        advancedNs = nowNs;
        savedNs = nowNs - SAVE_EVERY_NS;
        byte[] row = store.get(Table.NODE, ROW);
        if (row != null) {
            var in = new WireReader(row);
            span = new Span(in.varint(), in.varint());
            differedUs = in.varint();
        }
    }

    /** Any thread may ask. */
    boolean contains(long seconds) {
        Span known = span;
        return known != null && seconds >= known.startUs / US_PER_SECOND && seconds <= known.endUs / US_PER_SECOND;
    }

    void advance(long nowNs, long clusterUs) {
        long stepUs = (nowNs - advancedNs) / 1_000;
        advancedNs = nowNs;
        Span next = span;
        if (next == null || differedUs >= DOUBT_US) {
            next = new Span(clusterUs, clusterUs);
        } else {
            long steadyUs = next.endUs + stepUs;
            long slewUs = stepUs / SLEW;
            next = new Span(next.startUs, Math.max(steadyUs - slewUs, Math.min(clusterUs, steadyUs + slewUs)));
        }
        span = next;
        differedUs = next.endUs == clusterUs ? 0 : differedUs + stepUs;
        if (nowNs - savedNs >= SAVE_EVERY_NS && store.fault() == null) {
            savedNs = nowNs;
            store.put(
                    Table.NODE,
                    ROW,
                    new WireWriter()
                            .varint(next.startUs)
                            .varint(next.endUs)
                            .varint(differedUs)
                            .toArray());
        }
    }
}
