package dev.tidepool.inspect;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How many volumes the catalog shards of one node list. Cells are no measure of that: one that is moving may be counted
 * twice, and a name can have leftover cells from a deletion or a lost race to create it.
 */
record ShardSizes(List<Size> sizes) implements Writable {
    /** A rebuilt shard starts its slots anew, in a higher generation. */
    private static final Comparator<Size> BY_AGE =
            Comparator.comparingLong(Size::generation).thenComparingLong(Size::slot);

    record Size(int shard, long generation, long slot, long volumes) implements Writable {
        /** The test gets a reader at the nodes of each entry that names a cell. */
        static Size of(int shard, CellState state, Predicate<WireReader> counted) {
            long[] volumes = {0};
            state.keys()
                    .forEachValue(in -> volumes[0] += CatalogEntry.locationDigest(in) != 0 && counted.test(in) ? 1 : 0);
            return new Size(shard, state.generation(), state.slot(), volumes[0]);
        }

        @Override
        public void write(WireWriter out) {
            out.varint(shard).varint(generation).varint(slot).varint(volumes);
        }
    }

    /** By the newest word for each shard, or null if there is none for some. */
    static @Nullable Long total(Collection<ShardSizes> answers, int shards) {
        var newest = new HashMap<Integer, Size>();
        for (ShardSizes answer : answers) {
            answer.sizes.forEach(size -> newest.merge(size.shard(), size, BinaryOperator.maxBy(BY_AGE)));
        }
        return newest.size() == shards
                ? newest.values().stream().mapToLong(Size::volumes).sum()
                : null;
    }

    static ShardSizes read(WireReader in) {
        return new ShardSizes(
                in.list(each -> new Size(each.upTo(Integer.MAX_VALUE), each.varint(), each.varint(), each.varint())));
    }

    @Override
    public void write(WireWriter out) {
        out.list(sizes);
    }
}
