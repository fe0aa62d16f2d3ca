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
 * The others are merged into the floor, which stands for every name that has none. See journal/keyed-refusals.md.
 */
public final class UnusedNames {
    /** Starts the names whose fences record refused creations. */
    public static final String REFUSAL_PREFIX = "refused-creation-";

    /** No volume's name has a control character. */
    static final Bytes KEY = Bytes.utf8(CellState.SYSTEM_PREFIX);

    static final int MAX_ENTRIES = 64;

    /** Those names are merged here from level 4 on, so that other fences put no creation in doubt. */
    static final Bytes REFUSALS_KEY = Bytes.utf8(CellState.SYSTEM_PREFIX + "r");

    private UnusedNames() {}

    /** The entries of names that the shard does not list. */
    static Function<String, CatalogEntry> entriesIn(Keys shard) {
        CatalogEntry others = CatalogEntry.decode(shard.get(KEY));
        Bytes apart = shard.get(REFUSALS_KEY);
        return name -> name.startsWith(REFUSAL_PREFIX) && !apart.isEmpty() ? CatalogEntry.decode(apart) : others;
    }

    static Bytes floorKeyOf(String name) {
        return name.startsWith(REFUSAL_PREFIX) ? REFUSALS_KEY : KEY;
    }

    static boolean isFloorKey(Bytes key) {
        return key.equals(KEY) || key.equals(REFUSALS_KEY);
    }

    static String nameOf(Bytes key) {
        return new String(key.toArray(), StandardCharsets.UTF_8);
    }

    /** Past the limit, merges the older half. No name's version, epoch or horizon falls, and claims under way start again. */
    static Keys bounded(Keys shard, boolean atLevel4) {
        return merged(shard, MAX_ENTRIES, MAX_ENTRIES / 2, atLevel4);
    }

    /** For a shard that has no room to spare. */
    static Keys allMerged(Keys shard) {
        return merged(shard, 0, 0, true);
    }

    private static Keys merged(Keys shard, int limit, int kept, boolean atLevel4) {
        Function<String, CatalogEntry> unlisted = entriesIn(shard);
        var unused = new ArrayList<Map.Entry<Bytes, CatalogEntry>>();
        shard.forEach((key, value) -> {
            CatalogEntry entry = CatalogEntry.decode(value);
            // A fence or dismissal of a name that has no entry gives it a copy of the floor.
            boolean copied = entry.isFolded()
                    && entry.cell() == unlisted.apply(nameOf(key)).cell();
            if ((entry.isUnused() || copied) && !isFloorKey(key)) {
                unused.add(Map.entry(key, entry));
            }
        });
        if (unused.size() <= limit) {
            return shard;
        }
        unused.sort(Comparator.comparingLong(each -> each.getValue().horizon()));
        var sums = new TreeMap<Bytes, CatalogEntry>(Map.of(KEY, unlisted.apply("")));
        boolean apart = atLevel4 || !shard.get(REFUSALS_KEY).isEmpty();
        if (apart) {
            sums.put(REFUSALS_KEY, unlisted.apply(REFUSAL_PREFIX));
        }
        var changes = new TreeMap<Bytes, Bytes>();
        for (var each : unused.subList(0, unused.size() - kept)) {
            sums.merge(apart ? floorKeyOf(nameOf(each.getKey())) : KEY, each.getValue(), CatalogEntry::covering);
            changes.put(each.getKey(), Bytes.EMPTY);
        }
        sums.forEach((key, sum) -> {
            var floor = new CatalogEntry(sum.version() + 1, sum.epoch(), sum.cell(), sum.horizon(), null);
            changes.put(key, Bytes.wrap(floor.encode()));
        });
        return shard.with(changes);
    }
}
