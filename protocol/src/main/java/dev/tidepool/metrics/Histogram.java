package dev.tidepool.metrics;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Durations, counted in fixed buckets so that the histograms of different nodes add up. */
public final class Histogram implements Writable {
    /** The upper bound of each bucket but the last, which has none. They are part of the wire format. */
    public static final List<Long> BOUNDS_US = List.of(
            250L,
            500L,
            1_000L,
            2_000L,
            5_000L,
            10_000L,
            20_000L,
            50_000L,
            100_000L,
            200_000L,
            500_000L,
            1_000_000L,
            2_000_000L,
            5_000_000L);

    private final long[] counts = new long[BOUNDS_US.size() + 1];
    private long sumUs;

    public void record(long durationNs) {
        long us = durationNs / 1_000;
        int bucket = 0;
        while (bucket < BOUNDS_US.size() && us > BOUNDS_US.get(bucket)) {
            bucket++;
        }
        counts[bucket]++;
        sumUs += us;
    }

    /** Returns this histogram, with the other added to it. */
    public Histogram add(Histogram other) {
        Arrays.setAll(counts, bucket -> counts[bucket] + other.counts[bucket]);
        sumUs += other.sumUs;
        return this;
    }

    public Histogram copy() {
        return new Histogram().add(this);
    }

    /** By bucket, not cumulative. */
    public List<Long> counts() {
        return Arrays.stream(counts).boxed().toList();
    }

    public long count() {
        return Arrays.stream(counts).sum();
    }

    public long sumUs() {
        return sumUs;
    }

    /** The bound of the bucket that holds this percentile; null if that is the last one, or nothing was recorded. */
    public @Nullable Long atMostUs(int percentile) {
        long rank = Math.max(1, (count() * percentile + 99) / 100);
        for (int bucket = 0; bucket < BOUNDS_US.size(); bucket++) {
            rank -= counts[bucket];
            if (rank <= 0) {
                return BOUNDS_US.get(bucket);
            }
        }
        return null;
    }

    public static Histogram read(WireReader in) {
        var histogram = new Histogram();
        Arrays.setAll(histogram.counts, bucket -> in.upTo(Integer.MAX_VALUE));
        histogram.sumUs = in.varint();
        return histogram;
    }

    @Override
    public void write(WireWriter out) {
        Arrays.stream(counts).forEach(out::varint);
        out.varint(sumUs);
    }
}
