package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * A shard's entries for names that never had a volume. Anybody can mistype a name, so only the newest few keep an entry.
 * The others are merged into one, which stands for every name that has none. See journal/keyed-refusals.md.
 */
final class UnusedNames {
    /** No volume's name has a control character. */
    static final Bytes KEY = Bytes.utf8(CellState.SYSTEM_PREFIX);

    static final int MAX_ENTRIES = 64;

    private UnusedNames() {}

    /** The entry of a name that the shard does not list. */
    static CatalogEntry entryIn(Keys shard) {
        return CatalogEntry.decode(shard.get(KEY));
    }

    /** Past the limit, merges the older half. No name's version or horizon falls, and claims under way start again. */
    static Keys bounded(Keys shard) {
        return merged(shard, MAX_ENTRIES, MAX_ENTRIES / 2);
    }

    /** For a shard that has no room to spare. */
    static Keys allMerged(Keys shard) {
        return merged(shard, 0, 0);
    }

    private static Keys merged(Keys shard, int limit, int kept) {
        var unused = new ArrayList<Map.Entry<Bytes, CatalogEntry>>();
        shard.forEach((key, value) -> {
            CatalogEntry entry = CatalogEntry.decode(value);
            if (entry.isUnused() && !key.equals(KEY)) {
                unused.add(Map.entry(key, entry));
            }
        });
        if (unused.size() <= limit) {
            return shard;
        }
        unused.sort(Comparator.comparingLong(each -> each.getValue().horizon()));
        CatalogEntry merged = entryIn(shard);
        long version = merged.version();
        long horizon = merged.horizon();
        var changes = new TreeMap<Bytes, Bytes>();
        for (var each : unused.subList(0, unused.size() - kept)) {
            version = Math.max(version, each.getValue().version());
            horizon = Math.max(horizon, each.getValue().horizon());
            changes.put(each.getKey(), Bytes.EMPTY);
        }
        changes.put(KEY, Bytes.wrap(new CatalogEntry(version + 1, 0, 0, horizon, null).encode()));
        return shard.with(changes);
    }
}
