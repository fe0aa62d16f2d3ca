package dev.tidepool.clock;

import dev.tidepool.env.Scheduler;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The dates that have really gone by on this node's disk, counted by the monotonic clock. A credential that expired on
 * one of them stays expired if the clocks are set back. A jump ahead adds no dates, so undoing the jump revives what it
 * ended. See journal/ending-tokens.md.
 */
final class ElapsedSpan {
    private static final long US_PER_SECOND = 1_000_000;

    /** A difference from the cluster's time that lasts this long is believed: the span is closed, and a new one starts. */
    private static final long DOUBT_US = 7 * 86_400 * US_PER_SECOND;

    /** The end gains or loses this part of each second, to make up for drift and for the time that the node was down. */
    private static final int SLEW = 16;

    /** Its row of {@link Table#NODE}. */
    private static final long ROW = 14;

    static final long SAVE_EVERY_NS = 10 * Scheduler.SECOND;

    private final Store store;
    private final Supplier<Set<Integer>> keyIds;
    private volatile @Nullable Span span;

    /** It gains at most one in a week. */
    private volatile List<Closed> closed = List.of();

    private long differedUs;
    private long advancedNs;
    private long savedNs;

    private record Span(long startUs, long endUs) implements Writable {
        static Span read(WireReader in) {
            return new Span(in.varint(), in.varint());
        }

        boolean contains(long seconds) {
            return seconds >= startUs / US_PER_SECOND && seconds <= endUs / US_PER_SECOND;
        }

        @Override
        public void write(WireWriter out) {
            out.varint(startUs).varint(endUs);
        }
    }

    /** Kept until all the keys of its time are retired, which ends every credential that expired in it. */
    private record Closed(Span span, List<Integer> keyIds) implements Writable {
        static Closed read(WireReader in) {
            return new Closed(Span.read(in), in.list(WireReader::int8));
        }

        @Override
        public void write(WireWriter out) {
            out.value(span).list(keyIds, WireWriter::int8);
        }
    }

    ElapsedSpan(Store store, Supplier<Set<Integer>> keyIds, long nowNs) {
        this.store = store;
        this.keyIds = keyIds;
        advancedNs = nowNs;
        savedNs = nowNs - SAVE_EVERY_NS;
        byte[] row = store.get(Table.NODE, ROW);
        if (row != null) {
            var in = new WireReader(row);
            span = Span.read(in);
            differedUs = in.varint();
            closed = in.hasMore() ? in.list(Closed::read) : List.of();
        }
    }

    /** The first second from this one on that has not gone by. Any thread may ask. */
    long skip(long seconds) {
        Span open = span;
        if (open != null && open.contains(seconds)) {
            return skip(open.endUs / US_PER_SECOND + 1);
        }
        List<Closed> earlier = closed;
        for (int i = 0; i < earlier.size(); i++) {
            if (earlier.get(i).span.contains(seconds)) {
                return skip(earlier.get(i).span.endUs / US_PER_SECOND + 1);
            }
        }
        return seconds;
    }

    void advance(long nowNs, long clusterUs) {
        long stepUs = (nowNs - advancedNs) / 1_000;
        advancedNs = nowNs;
        Set<Integer> ring = keyIds.get();
        var kept = new ArrayList<>(closed);
        kept.removeIf(each -> Collections.disjoint(each.keyIds, ring));
        Span last = span;
        Span next = new Span(clusterUs, clusterUs);
        if (last != null && differedUs >= DOUBT_US) {
            kept.add(new Closed(last, List.copyOf(ring)));
        } else if (last != null) {
            long steadyUs = last.endUs + stepUs;
            long slewUs = stepUs / SLEW;
            next = new Span(last.startUs, Math.max(steadyUs - slewUs, Math.min(clusterUs, steadyUs + slewUs)));
        }
        closed = kept;
        span = next;
        differedUs = next.endUs == clusterUs ? 0 : differedUs + stepUs;
        if (nowNs - savedNs >= SAVE_EVERY_NS && store.fault() == null) {
            savedNs = nowNs;
            store.put(
                    Table.NODE,
                    ROW,
                    new WireWriter().value(next).varint(differedUs).list(kept).toArray());
        }
    }
}
