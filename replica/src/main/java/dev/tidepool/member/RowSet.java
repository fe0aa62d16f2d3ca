package dev.tidepool.member;

import dev.tidepool.store.Store;
import dev.tidepool.store.Table;

/** Rows that are noted for a later {@link Selection}, at four bytes for each note. None is taken out, so drop the set after its pass. */
public final class RowSet {
    final Places places = new Places();
    private final Store store;

    public RowSet(Store store) {
        this.store = store;
    }

    public void add(long cell) {
        places.add(store.placeOf(Table.REPLICAS, cell));
    }

    public int size() {
        return places.size();
    }
}
