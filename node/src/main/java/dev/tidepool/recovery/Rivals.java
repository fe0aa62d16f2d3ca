package dev.tidepool.recovery;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What the cells of one name prove of who has it. A cell had the name if the shard's survivors say so, or if a client
 * wrote to it. Each holder starts above all epochs of the one before, and only once that one has ended.
 */
final class Rivals {
    private final CatalogEntry old;
    private final List<Wreck> cells;

    /** {@code old} is the name's entry in the shard's last surviving state, and {@code found} is not empty. */
    Rivals(CatalogEntry old, List<Wreck> found) {
        this.old = old;
        cells = new ArrayList<>(found);
        Location named = old.location();
        if (named != null && found.stream().noneMatch(cell -> cell.cell() == named.cell())) {
            cells.add(new Wreck(found.get(0).name(), named));
        }
    }

    /** The cells that may have had the name when the shard was lost. */
    List<Wreck> candidates() {
        List<Wreck> unended = cells.stream().filter(this::stillHasTheName).toList();
        if (!unended.isEmpty()) {
            return unended;
        }
        long last =
                cells.stream().filter(this::hadTheName).mapToLong(this::epochOf).reduce(old.epoch(), Math::max);
        return cells.stream().filter(cell -> canOutlast(cell, last)).toList();
    }

    boolean hadTheName(Wreck cell) {
        return old.names(cell.cell()) || (cell.wasUsed() && epochOf(cell) > old.epoch());
    }

    /** A majority would show its end. */
    boolean stillHasTheName(Wreck cell) {
        return hadTheName(cell) && !cell.isLost() && !cell.deleted();
    }

    /** A deletion that was only voted for may have lost. A seal on a cell that never had the name is an earlier rebuild's no. */
    private boolean canOutlast(Wreck cell, long lastHoldersEpoch) {
        CellState state = cell.newest();
        if (state == null) {
            return true;
        }
        return hadTheName(cell)
                ? epochOf(cell) >= lastHoldersEpoch && !state.deleted()
                : epochOf(cell) > lastHoldersEpoch && !state.membership().isSealed();
    }

    /** It keeps to a low bound of the first epoch, as an era's would take 7 bytes more than the shard may have had. */
    CatalogEntry entryNaming(Wreck heir) {
        long bound = cells.stream()
                .filter(cell -> cell.newest() != null && cell.newest().deleted() && epochOf(cell) < epochOf(heir))
                .mapToLong(cell -> epochOf(cell) + 1)
                .reduce(old.location() == null ? old.epoch() + 1 : old.epoch(), Math::max);
        return new CatalogEntry(old.version() + 1, bound, heir.cell(), 0, heir.lastLocation());
    }

    /** The name's next volume starts above every cell that may have had it. */
    CatalogEntry freeEntry() {
        return cells.stream()
                .filter(cell -> old.names(cell.cell()) || epochOf(cell) > old.epoch())
                .max(Comparator.comparingLong(this::epochOf))
                .map(last -> new CatalogEntry(
                        old.version() + 1, epochOf(last), last.cell(), Math.max(old.horizon(), last.horizon()), null))
                .orElse(old);
    }

    private long epochOf(Wreck cell) {
        CellState state = cell.newest();
        return state == null ? old.epoch() : state.record().epoch();
    }
}
