package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * A shard's entries for names that never had a volume. Anybody can mistype a name, so only the newest few keep an entry.
 * The others are merged into one, which stands for every name that has none. See journal/keyed-refusals.md.
 */
public final class UnusedNames {
    /** Starts the names whose fences record refused creations. */
    public static final String REFUSAL_PREFIX = "refused-creation-";

    /** No volume's name has a control character. */
    static final Bytes KEY = Bytes.utf8(CellState.SYSTEM_PREFIX);

    static final int MAX_ENTRIES = 64;

    /** Those names are merged here from level 4 on, so that other fences put no creation in doubt. */
    private static final Bytes REFUSALS_KEY = Bytes.utf8(CellState.SYSTEM_PREFIX + "r");

    private UnusedNames() {}

    /** The entries of names that the shard does not list. */
    static Function<String, CatalogEntry> entriesIn(Keys shard) {
        CatalogEntry others = CatalogEntry.decode(shard.get(KEY));
        Bytes apart = shard.get(REFUSALS_KEY);
        return name -> name.startsWith(REFUSAL_PREFIX) && !apart.isEmpty() ? CatalogEntry.decode(apart) : others;
    }

    /** Past the limit, merges the older half. No name's version or horizon falls, and claims under way start again. */
    static Keys bounded(Keys shard, boolean atLevel4) {
        return merged(shard, MAX_ENTRIES, MAX_ENTRIES / 2, atLevel4);
    }

    /** For a shard that has no room to spare. */
    static Keys allMerged(Keys shard) {
        return merged(shard, 0, 0, true);
    }

    private static Keys merged(Keys shard, int limit, int kept, boolean atLevel4) {
        var unused = new ArrayList<Map.Entry<Bytes, CatalogEntry>>();
        shard.forEach((key, value) -> {
            CatalogEntry entry = CatalogEntry.decode(value);
            if (entry.isUnused() && !key.equals(KEY) && !key.equals(REFUSALS_KEY)) {
                unused.add(Map.entry(key, entry));
            }
        });
        if (unused.size() <= limit) {
            return shard;
        }
        unused.sort(Comparator.comparingLong(each -> each.getValue().horizon()));
        Function<String, CatalogEntry> unlisted = entriesIn(shard);
        var sums = new TreeMap<Bytes, CatalogEntry>(Map.of(KEY, unlisted.apply("")));
        boolean apart = atLevel4 || !shard.get(REFUSALS_KEY).isEmpty();
        if (apart) {
            sums.put(REFUSALS_KEY, unlisted.apply(REFUSAL_PREFIX));
        }
        var changes = new TreeMap<Bytes, Bytes>();
        for (var each : unused.subList(0, unused.size() - kept)) {
            boolean isRefusal = new String(each.getKey().toArray(), StandardCharsets.UTF_8).startsWith(REFUSAL_PREFIX);
            sums.merge(apart && isRefusal ? REFUSALS_KEY : KEY, each.getValue(), UnusedNames::covering);
            changes.put(each.getKey(), Bytes.EMPTY);
        }
        sums.forEach((key, sum) ->
                changes.put(key, Bytes.wrap(new CatalogEntry(sum.version() + 1, 0, 0, sum.horizon(), null).encode())));
        return shard.with(changes);
    }

    private static CatalogEntry covering(CatalogEntry one, CatalogEntry other) {
        return new CatalogEntry(
                Math.max(one.version(), other.version()), 0, 0, Math.max(one.horizon(), other.horizon()), null);
    }
}
