package dev.tidepool.member;

import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that say which of a node's cells the catalog has named. One that cannot be read counts as none. */
public record NamedCells(Store store) {
    /** The cells that have a row, and are still held. The rows of the others are removed. */
    public List<Long> load() {
        var held = new ArrayList<Long>();
        var dropped = new ArrayList<Long>();
        store.scan(
                Table.NAMED,
                0,
                Integer.MAX_VALUE,
                (cell, row) -> (store.get(Table.REPLICAS, cell) == null ? dropped : held).add(cell));
        dropped.forEach(this::remove);
        return held;
    }

    public @Nullable Integer nameHashOf(long cell) {
        byte[] row = store.get(Table.NAMED, cell);
        return row == null || row.length != Integer.BYTES ? null : new WireReader(row).int32();
    }

    public void save(long cell, int nameHash) {
        store.put(Table.NAMED, cell, new WireWriter().int32(nameHash).toArray());
    }

    public void remove(long cell) {
        store.remove(Table.NAMED, cell);
    }
}
