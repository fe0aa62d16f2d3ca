package dev.tidepool.recovery;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Works out a lost catalog shard's entries from its last surviving state and from the volumes' own cells. */
public final class ShardRebuild {
    private final NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    private final List<Wreck> toSeal = new ArrayList<>();
    private final long generation;

    /** {@code volumes} are all cells that bear a name of this shard. */
    public ShardRebuild(Wreck shard, List<Wreck> volumes) {
        generation = shard.sealed().generation();
        toSeal.add(shard);
        shard.image().keys().forEach(entries::put);
        var byName = new TreeMap<String, List<Wreck>>();
        volumes.forEach(cell ->
                byName.computeIfAbsent(cell.name(), name -> new ArrayList<>()).add(cell));
        byName.forEach(this::enter);
    }

    public Keys keys() {
        return Keys.NONE.with(entries);
    }

    /** The old shard, and each cell that does not get its name: a client with a route to one must get no answer. */
    public List<Wreck> toSeal() {
        return toSeal;
    }

    /** The new shard's generation must be above this, or the roster would go on naming the old one. */
    public long sealedGeneration() {
        return generation;
    }

    private void enter(String name, List<Wreck> cells) {
        Bytes key = Bytes.utf8(name);
        CatalogEntry old = CatalogEntry.decode(entries.getOrDefault(key, Bytes.EMPTY));
        // A name passes on only when its cell ends, so a named cell that still has its majority has no rival.
        List<Wreck> unrivalled = cells.stream()
                .filter(cell -> old.names(cell.cell()) && !cell.isLost() && !cell.deleted())
                .toList();
        List<CellState> states = (unrivalled.isEmpty() ? cells : unrivalled)
                .stream().map(cell -> Objects.requireNonNull(cell.likeliest())).toList();
        CatalogEntry entry = choose(old, states);
        entries.put(key, Bytes.wrap(entry.encode()));
        cells.stream().filter(cell -> !entry.names(cell.cell())).forEach(toSeal::add);
    }

    /** Besides the cell in use, a name may have cells that were deleted, were sealed, or lost the race to create it. */
    static CatalogEntry choose(CatalogEntry old, List<CellState> cells) {
        CatalogEntry entry = old;
        for (CellState cell : cells) {
            long epoch = cell.record().epoch();
            if (cell.deleted() && (epoch >= entry.epoch() || entry.names(cell.cell()))) {
                entry = new CatalogEntry(
                        old.version() + 1, epoch, cell.cell(), cell.receipts().nextStamp() - 1, null);
            }
        }
        // A later volume of a name starts above the earlier ones, so a rival at or below the entry's epoch lost a race.
        CatalogEntry known = entry;
        return cells.stream()
                .filter(cell -> !cell.deleted())
                .filter(cell -> known.names(cell.cell()) || cell.record().epoch() > known.epoch())
                .max(Comparator.comparing((CellState cell) -> !cell.membership().isSealed())
                        .thenComparingLong(cell -> cell.record().epoch())
                        .thenComparing(cell -> known.names(cell.cell()))
                        .thenComparingLong(cell -> cell.receipts().nextStamp())
                        .thenComparingLong(CellState::cell))
                .map(cell ->
                        new CatalogEntry(old.version() + 1, cell.record().epoch(), cell.cell(), 0, cell.location()))
                .orElse(known);
    }
}
