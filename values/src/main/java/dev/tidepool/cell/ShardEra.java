package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import java.util.Map;
import java.util.TreeMap;

/** The epoch in which a shard's new volumes begin, since names may have been lost. Rosters have it too, but can be stale. */
public final class ShardEra {
    /** Its entry takes no more of a shard than this. */
    static final int MAX_BYTES = 32;

    /** Its value has the form of a free name's entry, so that all who walk a shard pass over it. */
    private static final Bytes KEY = Bytes.utf8(CellState.SYSTEM_PREFIX + "e");

    private ShardEra() {}

    /** 0 if none was set. */
    public static long in(Keys shard) {
        return CatalogEntry.decode(shard.get(KEY)).epoch();
    }

    public static Keys raised(Keys shard, long firstEpoch) {
        var entry = new CatalogEntry(0, Math.max(in(shard), firstEpoch), 0, 0, null);
        return shard.with(new TreeMap<>(Map.of(KEY, Bytes.wrap(entry.encode()))));
    }
}
