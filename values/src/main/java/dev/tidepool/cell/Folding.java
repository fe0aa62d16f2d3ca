package dev.tidepool.cell;

import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Leave to make room in a full shard, from level 5 on, by folding tombstones into the floor: the entry that stands for
 * every name that has none. To a caller, a fold is as if each such name had had a volume that is now deleted. No name's
 * version, epoch or horizon falls, whatever the time is. See journal/folding.md.
 *
 * @param nowUs the cluster's time, by the member that proposes it
 * @param spared names that are being created. They keep their entries if there is room, so that their claims can win
 */
public record Folding(long nowUs, List<String> spared) implements Writable {
    /** With the longest names, this many fit one action beside the most amendments. */
    public static final int MAX_SPARED = 64;

    /** A shard of level 5 is this much larger. With the largest vote and a page of others it still fits one message. */
    public static final int EXTRA_BYTES = 96 * 1024;

    private static final long US_PER_SECOND = 1_000_000;
    private static final long US_PER_MS = 1_000;

    /** Tries of a request are over by then. A younger tombstone is folded only if the shard would else refuse a name. */
    private static final long KEPT_US = 24 * 3_600 * US_PER_SECOND;

    /** A date that is further ahead came from a wrong clock, and must not stop creations until then. */
    private static final long MAX_AHEAD_US = 10 * US_PER_SECOND;

    /** By when all folded volumes had been deleted. It is stored as the {@link ShardEra} is. */
    private static final Bytes DELETED_BY_KEY = Bytes.utf8(CellState.SYSTEM_PREFIX + "d");

    /** {@code dateUs} is 0 if it was stored with none. */
    private record Tombstone(Bytes name, CatalogEntry entry, long dateUs, int sizeBytes) {
        long lastUs() {
            return Math.max(entry.horizon(), dateUs);
        }
    }

    public Folding {
        spared = List.copyOf(spared);
    }

    static Folding read(WireReader in) {
        return new Folding(in.varint(), in.list(each -> Names.check("volume", each.text())));
    }

    @Override
    public void write(WireWriter out) {
        out.varint(nowUs).list(spared, WireWriter::text);
    }

    /** How much of the shard a fold could free. */
    public static int tombstoneBytes(Keys shard) {
        return tombstonesIn(shard).stream().mapToInt(Tombstone::sizeBytes).sum();
    }

    /** No volume that the shard has folded was deleted less than this long ago. */
    public static long sinceLastDeletionUs(Keys shard, long nowUs) {
        return Math.max(0, nowUs - deletedByUs(shard, nowUs));
    }

    private static long deletedByUs(Keys shard, long nowUs) {
        long dateUs = CatalogEntry.decode(shard.get(DELETED_BY_KEY)).epoch();
        return dateUs <= nowUs + MAX_AHEAD_US ? dateUs : 0;
    }

    /** A tombstone is stored with its date behind it. Its horizon is no date, as only keyed writes are stamped by a clock. */
    Bytes dated(CatalogEntry entry) {
        var out = new WireWriter().value(entry);
        return Bytes.wrap((entry.isTombstone() ? out.varint(nowUs / US_PER_MS + 1) : out).toArray());
    }

    /** Changes nothing in a shard that is within the limit. The result is over it if too little can be folded. */
    public Keys fit(Keys shard, int limitBytes) {
        if (shard.sizeBytes() <= limitBytes) {
            return shard;
        }
        // A horizon that is ahead would stop the keyed writes of every new volume.
        List<Tombstone> oldestFirst = tombstonesIn(shard).stream()
                .filter(each -> each.entry.horizon() <= nowUs)
                .sorted(Comparator.comparingLong(Tombstone::lastUs))
                .toList();
        int count = (int) oldestFirst.stream()
                .filter(each -> each.lastUs() <= nowUs - KEPT_US)
                .count();
        Keys folded = folded(shard, oldestFirst.subList(0, count));
        while (folded.sizeBytes() > limitBytes && count < oldestFirst.size()) {
            count = Math.min(oldestFirst.size(), count + 1 + oldestFirst.size() / 4);
            folded = folded(shard, oldestFirst.subList(0, count));
        }
        List<CatalogEntry> kept = CatalogEntry.findAll(shard, spared);
        for (int i = 0; i < spared.size(); i++) {
            Keys with = folded.with(new TreeMap<>(Map.of(Bytes.utf8(spared.get(i)), dated(kept.get(i)))));
            folded = with.sizeBytes() <= limitBytes ? with : folded;
        }
        return folded;
    }

    private Keys folded(Keys shard, List<Tombstone> tombstones) {
        if (tombstones.isEmpty()) {
            return shard;
        }
        Function<String, CatalogEntry> unlisted = UnusedNames.entriesIn(shard);
        var changes = new TreeMap<Bytes, Bytes>();
        var sums = new TreeMap<Bytes, CatalogEntry>();
        long deletedByUs = deletedByUs(shard, nowUs);
        for (Tombstone each : tombstones) {
            if (!each.entry.isFolded()) {
                boolean dated = each.dateUs > 0 && each.dateUs <= nowUs + MAX_AHEAD_US;
                deletedByUs = Math.max(deletedByUs, dated ? each.dateUs : nowUs);
            }
            String name = UnusedNames.nameOf(each.name);
            sums.merge(UnusedNames.floorKeyOf(name), unlisted.apply(name).covering(each.entry), CatalogEntry::covering);
            changes.put(each.name, Bytes.EMPTY);
        }
        var date = new CatalogEntry(0, deletedByUs, 0, 0, null);
        changes.put(DELETED_BY_KEY, Bytes.wrap(date.encode()));
        // Without a floor of their own, refused creations would share that of the deleted names.
        changes.put(
                UnusedNames.REFUSALS_KEY,
                Bytes.wrap(unlisted.apply(UnusedNames.REFUSAL_PREFIX).encode()));
        sums.forEach((key, sum) -> changes.put(key, Bytes.wrap(floorAbove(sum).encode())));
        return shard.with(changes);
    }

    /**
     * The version defeats every claim that was prepared before. The epoch tells a creator whose volume was folded that
     * it cannot know how its claim fared. The new id makes a keyed write judge the horizon again, and follows the clock so
     * that a rebuilt shard repeats none.
     */
    private CatalogEntry floorAbove(CatalogEntry sum) {
        long id = Math.max(sum.cell() + 1, Math.min(nowUs / US_PER_SECOND, CatalogEntry.MAX_FLOOR_ID / 2));
        return new CatalogEntry(sum.version() + 1, sum.epoch() + 1, id, sum.horizon(), null);
    }

    private static List<Tombstone> tombstonesIn(Keys shard) {
        var found = new ArrayList<Tombstone>();
        shard.forEach((name, value) -> {
            if (CatalogEntry.locationDigest(value.reader()) != 0) {
                return;
            }
            WireReader in = value.reader();
            CatalogEntry entry = CatalogEntry.read(in);
            if (entry.isTombstone() && !UnusedNames.isFloorKey(name)) {
                long dateUs = in.hasMore() ? in.varint() * US_PER_MS : 0;
                found.add(new Tombstone(name, entry, dateUs, Keys.sizeOf(name, value)));
            }
        });
        return found;
    }
}
