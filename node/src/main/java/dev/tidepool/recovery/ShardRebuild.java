package dev.tidepool.recovery;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Works out a lost catalog shard's entries from its last surviving state and from the volumes' own cells. */
public final class ShardRebuild {
    /** Leaves room for the entries' generations to grow. */
    private static final int MAX_BYTES = CellState.MAX_SYSTEM_KEY_BYTES - 4 * 1024;

    private final NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    private final List<Wreck> toSeal = new ArrayList<>();
    private final List<Wreck> living = new ArrayList<>();
    private final List<String> contested = new ArrayList<>();
    private final List<String> crowdedOut = new ArrayList<>();
    private final List<CellState> tied = new ArrayList<>();
    private final long generation;
    private int sizeBytes;

    ShardRebuild(Wreck shard, List<Wreck> volumes) {
        this(shard, volumes, Set.of());
    }

    /** {@code volumes} are all cells that bear a name of this shard, and {@code chosen} the operator's among the {@link #tied}. */
    public ShardRebuild(Wreck shard, List<Wreck> volumes, Set<Long> chosen) {
        generation = shard.sealed().generation();
        toSeal.add(shard);
        // A pending vote may have lost, and the cells themselves show whatever it would add.
        CellState last = shard.newest();
        Keys kept = last == null ? Keys.NONE : last.keys();
        kept.forEach(entries::put);
        sizeBytes = kept.sizeBytes();
        var byName = new TreeMap<String, List<Wreck>>();
        volumes.forEach(cell ->
                byName.computeIfAbsent(cell.name(), name -> new ArrayList<>()).add(cell));
        byName.values().stream()
                .sorted(Comparator.comparing(cells -> cells.stream().noneMatch(Wreck::wasUsed)))
                .forEach(cells -> enter(cells, chosen));
    }

    public Keys keys() {
        return Keys.NONE.with(entries);
    }

    /** The old shard, and each cell that does not get its name: a client with a route to one must get no answer. */
    public List<Wreck> toSeal() {
        return toSeal;
    }

    /** The cells that get their names and have their majority, so that no recovery of volumes will replace them. */
    public List<Wreck> living() {
        return living;
    }

    /** The cells between which only an operator can choose. While there are any, the rebuild must not be carried out. */
    public List<CellState> tied() {
        return tied;
    }

    /** The names whose cell had to be guessed. */
    public List<String> contested() {
        return contested;
    }

    /** The names for which the shard has no room. A creation that a full shard refuses leaves such a cell. */
    public List<String> crowdedOut() {
        return crowdedOut;
    }

    /** The new shard's generation must be above this, or the roster would go on naming the old one. */
    public long sealedGeneration() {
        return generation;
    }

    private void enter(List<Wreck> cells, Set<Long> chosen) {
        String name = cells.get(0).name();
        Bytes key = Bytes.utf8(name);
        Bytes before = entries.getOrDefault(key, Bytes.EMPTY);
        CatalogEntry old = CatalogEntry.decode(before);
        var rivals = new Rivals(old, cells, chosen);
        tied.addAll(rivals.tied());
        if (rivals.isContested()) {
            contested.add(name);
        }
        CatalogEntry entry = choose(old, rivals.candidates());
        Bytes after = Bytes.wrap(entry.encode());
        int growth = sizeOf(key, after) - (before.isEmpty() ? 0 : sizeOf(key, before));
        if (before.isEmpty() && sizeBytes + growth > MAX_BYTES) {
            crowdedOut.add(name);
            toSeal.addAll(cells);
            return;
        }
        sizeBytes += growth;
        entries.put(key, after);
        cells.stream().filter(cell -> !entry.names(cell.cell())).forEach(toSeal::add);
        cells.stream()
                .filter(cell -> entry.names(cell.cell()) && !cell.isLost())
                .forEach(living::add);
    }

    private static int sizeOf(Bytes key, Bytes value) {
        return new WireWriter().bytes(key).bytes(value).toArray().length;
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
        // The entry keeps to a low bound of the epoch, as an era's would take 7 bytes more than the shard may have had.
        long bound = known.location() == null ? known.epoch() + 1 : known.epoch();
        return cells.stream()
                .filter(cell -> !cell.deleted())
                .filter(cell -> known.names(cell.cell()) || cell.record().epoch() > known.epoch())
                .max(Comparator.comparing((CellState cell) -> !cell.membership().isSealed())
                        .thenComparingLong(cell -> cell.record().epoch())
                        .thenComparing(cell -> known.names(cell.cell()))
                        .thenComparingLong(cell -> cell.receipts().nextStamp())
                        .thenComparingLong(CellState::cell))
                .map(cell -> new CatalogEntry(old.version() + 1, bound, cell.cell(), 0, cell.location()))
                .orElse(known);
    }
}
