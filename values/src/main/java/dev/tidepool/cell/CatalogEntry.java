package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog holds for one name: where its cell is or, with no location, what the next cell must start above.
 *
 * @param version rises with each claim, disowning and fence, so a claim prepared before one of them can never win
 * @param epoch the last epoch of the buried cell, or the first of the named one. For a revived volume or a reused
 *     name it is only a low bound, and a recovery keeps it
 * @param cell the named cell or the buried one, or the id of a {@linkplain Folding fold}; 0 if there never was one
 * @param horizon no command with a higher stamp was applied by the buried cell, or fenced since; see {@link Receipts}
 */
public record CatalogEntry(
        long version,
        long epoch,
        long cell,
        long horizon,
        @Nullable Location location) implements Writable {
    public static final CatalogEntry ABSENT = new CatalogEntry(0, 0, 0, 0, null);

    /** A cell's id is random, so only one in a billion is as low as those of folds. */
    static final long MAX_FLOOR_ID = 1L << 34;

    /** One look-up walks half of a shard, so for more names than this one pass over all of it is cheaper. */
    private static final int FEW_NAMES = 16;

    static CatalogEntry naming(Location location, long version, long firstEpoch) {
        return new CatalogEntry(version, firstEpoch, location.cell(), 0, location);
    }

    public static CatalogEntry read(WireReader in) {
        long version = in.varint();
        long epoch = in.varint();
        return in.bool()
                ? naming(Location.read(in), version, epoch)
                : new CatalogEntry(version, epoch, in.int64(), in.varint(), null);
    }

    @Override
    public void write(WireWriter out) {
        out.varint(version).varint(epoch).optional(location, WireWriter::value);
        if (location == null) {
            out.int64(cell).varint(horizon);
        }
    }

    public static CatalogEntry decode(Bytes value) {
        return value.isEmpty() ? ABSENT : read(value.reader());
    }

    /**
     * Tells the cell and generation of an encoded entry from all others, or is 0 if it names none. It builds no location,
     * and leaves the reader at its nodes.
     */
    public static long locationDigest(WireReader in) {
        in.varint(); // The version.
        in.varint(); // The epoch.
        return in.bool() ? Location.digestOf(in.int64(), in.varint()) : 0;
    }

    /** The entries of these names in a shard's keys, in order. */
    public static List<CatalogEntry> findAll(Keys shard, List<String> names) {
        Function<Bytes, Bytes> find = names.size() > FEW_NAMES ? indexOf(shard) : shard::get;
        Function<String, CatalogEntry> unlisted = UnusedNames.entriesIn(shard);
        return names.stream()
                .map(name -> {
                    Bytes value = find.apply(Bytes.utf8(name));
                    return value.isEmpty() ? unlisted.apply(name) : decode(value);
                })
                .toList();
    }

    private static Function<Bytes, Bytes> indexOf(Keys shard) {
        var index = new HashMap<Bytes, Bytes>();
        shard.forEach(index::put);
        return key -> index.getOrDefault(key, Bytes.EMPTY);
    }

    /**
     * The lowest epoch that the name's next volume can start in. One epoch is skipped: a volume with no secondary that
     * began right after the last would take a promote from that epoch for the repeat of a granted one.
     */
    public long nextEpoch() {
        return epoch == 0 ? 1 : epoch + 2;
    }

    public boolean names(long wanted) {
        return location != null && cell == wanted;
    }

    /** Whether the name has passed to a later volume than that of a cell which had this record. Even a stale entry proves that. */
    public boolean succeeds(long earlier, @Nullable VolumeRecord itsRecord) {
        return location != null && cell != earlier && itsRecord != null && epoch > itsRecord.epoch();
    }

    /** Whether an earlier volume of this free name may have applied a command with this stamp. */
    public boolean mayHaveApplied(long stamp) {
        return !isUnused() && stamp <= horizon;
    }

    /** Whether the shard no longer knows if this free name ever had a volume. */
    public boolean isFolded() {
        return location == null && cell > 0 && cell <= MAX_FLOOR_ID;
    }

    boolean isTombstone() {
        return location == null && cell != 0;
    }

    /** This free entry, raised so that it can stand for the other too. */
    CatalogEntry covering(CatalogEntry other) {
        return new CatalogEntry(
                Math.max(version, other.version),
                Math.max(epoch, other.epoch),
                cell,
                Math.max(horizon, other.horizon),
                null);
    }

    boolean isUnused() {
        return location == null && epoch == 0 && cell == 0;
    }
}
