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
    /** A row of this length says that the catalog will never name the cell. To 0.6.0 it counts as none. */
    private static final int DISOWNED_BYTES = 1;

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

    List<Long> disowned() {
        var cells = new ArrayList<Long>();
        store.scan(Table.NAMED, 0, Integer.MAX_VALUE, (cell, row) -> {
            if (row.length == DISOWNED_BYTES && store.get(Table.REPLICAS, cell) != null) {
                cells.add(cell);
            }
        });
        return cells;
    }

    void disown(long cell) {
        store.put(Table.NAMED, cell, new byte[DISOWNED_BYTES]);
    }

    public void remove(long cell) {
        store.remove(Table.NAMED, cell);
    }
}
