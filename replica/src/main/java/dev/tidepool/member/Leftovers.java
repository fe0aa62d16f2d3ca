package dev.tidepool.member;

import dev.tidepool.store.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * The rows whose cells the catalog will never name: they lost the race for a name, were never claimed, or were deleted
 * or replaced while this node was away. Nothing counts them, mends them or waits for them. They vote like any other.
 */
public final class Leftovers {
    private final NamedCells saved;
    private final Set<Long> cells;
    private final List<LongConsumer> listeners = new ArrayList<>();
    private LongConsumer onDoubt = cell -> {};

    Leftovers(Store store) {
        saved = new NamedCells(store);
        cells = new HashSet<>(saved.disowned());
    }

    public boolean has(long cell) {
        return !cells.isEmpty() && cells.contains(cell);
    }

    public List<Long> all() {
        return List.copyOf(cells);
    }

    /** Says that the row holds something up, so that the catalog is asked about it. Say it for as long as that lasts. */
    public void doubt(long cell) {
        if (!has(cell)) {
            onDoubt.accept(cell);
        }
    }

    public void onDoubt(LongConsumer listener) {
        onDoubt = listener;
    }

    /** The listener hears of each row that is added or taken back. */
    public void onChange(LongConsumer listener) {
        listeners.add(listener);
    }

    public void add(long cell, boolean saving) {
        if (cells.add(cell)) {
            if (saving) {
                saved.disown(cell);
            }
            listeners.forEach(listener -> listener.accept(cell));
        }
    }

    /** A catalog that is rebuilt from the nodes' rows may name a cell that the lost one had disowned. */
    public void takeBack(long cell) {
        if (has(cell)) {
            dropped(cell);
            listeners.forEach(listener -> listener.accept(cell));
        }
    }

    void dropped(long cell) {
        if (cells.remove(cell)) {
            saved.remove(cell);
        }
    }
}
