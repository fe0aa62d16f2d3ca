package dev.tidepool.gossip;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * One value of a {@link Ledger}. Of two with the same key the higher version wins, and then the greater value.
 *
 * @param key its top bits name the bucket
 */
public record Entry(long key, long version, Bytes value) implements Writable {
    private static final int ITEM_BITS = 52;

    /** Leaves room to count on from any version that is accepted. */
    public static final long MAX_VERSION = Long.MAX_VALUE / 2;

    public Entry {
        if (key < 0 || version < 0) {
            throw new IllegalArgumentException("an entry's key or version is negative");
        }
    }

    /** The key of an item, such as a node id or a hash, within a range of buckets. */
    public static long key(int firstBucket, int buckets, long item) {
        long bucket = firstBucket + Long.remainderUnsigned(item, buckets);
        return (bucket << ITEM_BITS) | (Long.divideUnsigned(item, buckets) & ((1L << ITEM_BITS) - 1));
    }

    /** Undoes {@link #key(int, int, long)} for an item that is a non-negative int. */
    public int item(int firstBucket, int buckets) {
        return (int) (key * buckets + bucket() - firstBucket);
    }

    static int bucketOf(long key) {
        return (int) (key >>> ITEM_BITS);
    }

    public int bucket() {
        return bucketOf(key);
    }

    public boolean beats(@Nullable Entry other) {
        return other == null || (version != other.version ? version > other.version : value.compareTo(other.value) > 0);
    }

    /** At least the size of the encoding, for filling pages. */
    public int sizeBytes() {
        return value.size() + 2 * Long.BYTES + Integer.BYTES;
    }

    public static Entry read(WireReader in) {
        var entry = new Entry(in.int64(), in.varint(), in.bytes());
        if (entry.version > MAX_VERSION) {
            throw new MalformedException("an entry's version is out of range");
        }
        return entry;
    }

    @Override
    public void write(WireWriter out) {
        out.int64(key).varint(version).bytes(value);
    }
}
