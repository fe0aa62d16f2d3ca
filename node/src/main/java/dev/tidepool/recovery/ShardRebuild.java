package dev.tidepool.recovery;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Folding;
import dev.tidepool.cell.Keys;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Works out a lost catalog shard's entries from its last surviving state and from the volumes' own cells. */
public final class ShardRebuild {
    /** Leaves room for the entries' generations to grow. */
    private static final int MAX_BYTES = CellState.MAX_SYSTEM_KEY_BYTES - 4 * 1024;

    private final NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    private final List<Wreck> toSeal = new ArrayList<>();
    private final List<Wreck> living = new ArrayList<>();
    private final List<Doubt> doubts = new ArrayList<>();
    private final Set<Long> cells;
    private final Word word;
    private final @Nullable Folding folding;
    private final long generation;
    private int sizeBytes;

    /** What the operator says of the cells in doubt. {@code keepsAll} chooses between no rivals. */
    public record Word(Set<Long> kept, Set<Long> dropped, boolean keepsAll) {
        public static final Word NONE = new Word(Set.of(), Set.of(), false);
    }

    /** A cell that may have had its name, and why that is not proven. */
    public record Doubt(Image image, String why) {}

    /** {@code volumes} are all cells that bear a name of this shard. A cluster below the oldest level has no {@code folding}. */
    public ShardRebuild(Wreck shard, List<Wreck> volumes, Word word, @Nullable Folding folding) {
        this.folding = folding;
        this.word = word;
        cells = volumes.stream().map(Wreck::cell).collect(Collectors.toSet());
        generation = shard.sealed().generation();
        toSeal.add(shard);
        // A pending vote may have lost, and the cells themselves show whatever it would add.
        CellState last = shard.newest();
        Keys kept = last == null ? Keys.NONE : last.keys();
        startFrom(kept);
        var byName = new TreeMap<String, List<Wreck>>();
        volumes.forEach(cell ->
                byName.computeIfAbsent(cell.name(), name -> new ArrayList<>()).add(cell));
        // Proven cells first, so that a lack of room leaves only others in doubt.
        List<String> names = byName.values().stream()
                .sorted(Comparator.comparing(cells -> cells.stream().noneMatch(Wreck::wasUsed)))
                .map(cells -> cells.get(0).name())
                .toList();
        // For a name with no entry this is the floor, which rules out the stale rows of a folded volume.
        List<CatalogEntry> old = CatalogEntry.findAll(kept, names);
        for (int i = 0; i < names.size(); i++) {
            enter(old.get(i), byName.getOrDefault(names.get(i), List.of()));
        }
    }

    /** Whether the cell bears a name of this shard. */
    public boolean weighs(long cell) {
        return cells.contains(cell);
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

    /** While there are any, the rebuild must not be carried out. */
    public List<Doubt> doubts() {
        return doubts;
    }

    /** The new shard's generation must be above this, or the roster would go on naming the old one. */
    public long sealedGeneration() {
        return generation;
    }

    private void enter(CatalogEntry old, List<Wreck> cells) {
        var rivals = new Rivals(old, cells);
        List<Wreck> candidates = rivals.candidates().stream()
                .filter(cell -> rivals.stillHasTheName(cell) || !word.dropped.contains(cell.cell()))
                .toList();
        List<Wreck> kept = candidates.stream()
                .filter(cell -> word.kept.contains(cell.cell()))
                .toList();
        List<Wreck> heirs = kept.size() == 1 ? kept : candidates;
        if (heirs.size() > 1) {
            heirs.forEach(cell -> doubt(
                    cell,
                    rivals.hadTheName(cell)
                            ? "it had the name, but may have lost it to another cell"
                            : "it was never written to, and another cell bears its name"));
        } else if (heirs.size() == 1 && kept.isEmpty() && !word.keepsAll && !rivals.hadTheName(heirs.get(0))) {
            doubt(heirs.get(0), "it was never written to, so its creation may have been stopped");
        } else {
            CatalogEntry entry = heirs.isEmpty() ? rivals.freeEntry() : rivals.entryNaming(heirs.get(0));
            // A free name can do without its entry, as the next volume begins in a new era.
            if (!entry.equals(old) && !put(cells.get(0).name(), entry)) {
                heirs.forEach(
                        cell -> doubt(cell, "its shard is full, so drop the cells of creations that were refused"));
            }
            cells.stream().filter(cell -> !heirs.contains(cell)).forEach(toSeal::add);
            heirs.stream().filter(cell -> !cell.isLost()).forEach(living::add);
        }
    }

    private void doubt(Wreck cell, String why) {
        doubts.add(new Doubt(cell.image(), why));
    }

    /** False if the name is new, and the shard has no room for it. */
    private boolean put(String name, CatalogEntry entry) {
        Bytes key = Bytes.utf8(name);
        Bytes before = entries.get(key);
        Bytes after = Bytes.wrap(entry.encode());
        int growth = Keys.sizeOf(key, after) - (before == null ? 0 : Keys.sizeOf(key, before));
        int most = MAX_BYTES + (folding == null ? 0 : Folding.EXTRA_BYTES);
        if (before == null && sizeBytes + growth > most && folding != null) {
            // The survivors may have missed the folds that made room for this name.
            startFrom(folding.fit(keys(), most - growth));
        }
        if (before == null && sizeBytes + growth > most) {
            return false;
        }
        sizeBytes += growth;
        entries.put(key, after);
        return true;
    }

    private void startFrom(Keys keys) {
        entries.clear();
        keys.forEach(entries::put);
        sizeBytes = keys.sizeBytes();
    }
}
