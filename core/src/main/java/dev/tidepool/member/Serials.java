package dev.tidepool.member;

import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;

/** Counts the offers that a node has answered, so that no two of its seats in a cell are the same. */
public final class Serials {
    private static final long ROW = 1;

    private final Store store;

    public Serials(Store store) {
        this.store = store;
    }

    public int last() {
        byte[] row = store.get(Table.NODE, ROW);
        return row == null ? 0 : new WireReader(row).int32();
    }

    /** Lowering it is safe only together with a new incarnation. */
    public void setLast(int serial) {
        store.put(Table.NODE, ROW, new WireWriter(Integer.BYTES).int32(serial).toArray());
    }

    int next() {
        int serial = Math.incrementExact(last());
        setLast(serial);
        return serial;
    }
}
