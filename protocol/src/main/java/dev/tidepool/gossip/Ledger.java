package dev.tidepool.gossip;

import dev.tidepool.env.FaultHandler;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One party's copy of a gossiped map. Each bucket is one packed array of entries in key order, so 60,000 entries cost
 * little more than their bytes, and the same array can be a row of the store.
 */
public final class Ledger {
    /** Digests form a tree of three levels: the root, groups, and the buckets of a group. */
    public static final int BUCKETS_PER_GROUP = 32;

    private static final byte[] EMPTY = new byte[0];

    private final byte[][] buckets;
    private final long[] bucketDigests;
    private final long[] groupDigests;
    private final List<Consumer<Entry>> listeners = new ArrayList<>();
    private FaultHandler faults = FaultHandler.RETHROW;
    private long root;

    public Ledger(int groups) {
        buckets = new byte[groups * BUCKETS_PER_GROUP][];
        Arrays.fill(buckets, EMPTY);
        bucketDigests = new long[buckets.length];
        groupDigests = new long[groups];
    }

    /** The listener hears each entry that wins, once the whole batch is merged. */
    public void onChange(Consumer<Entry> listener) {
        listeners.add(listener);
    }

    public @Nullable Entry get(long key) {
        var in = new WireReader(buckets[Entry.bucketOf(key)]);
        return seek(in, key) ? Entry.read(in) : null;
    }

    /** Stops before the key's entry, or where that would be. Returns whether it is there. */
    private static boolean seek(WireReader in, long key) {
        while (in.hasMore()) {
            int at = in.position();
            long found = in.int64();
            if (found >= key) {
                in.rewindTo(at);
                return found == key;
            }
            in.varint();
            in.skipBytes();
        }
        return false;
    }

    /** The version of a key, or 0 if it has none. */
    public long version(long key) {
        Entry entry = get(key);
        return entry == null ? 0 : entry.version();
    }

    /** An entry that beats whatever this copy has for the key. */
    public Entry next(long key, Bytes value) {
        return new Entry(key, version(key) + 1, value);
    }

    public List<Entry> entries(int bucket) {
        var entries = new ArrayList<Entry>();
        for (var in = new WireReader(buckets[bucket]); in.hasMore(); ) {
            entries.add(Entry.read(in));
        }
        return entries;
    }

    /** Keeps the entries that beat what is here. It is fastest when they come in key order. */
    public void merge(List<Entry> offered) {
        var winners = new ArrayList<Entry>();
        var changed = new BitSet();
        long lastKey = -1;
        int at = 0;
        for (Entry entry : offered) {
            byte[] packed = buckets[entry.bucket()];
            var in = new WireReader(packed);
            in.skip(entry.key() > lastKey && entry.bucket() == Entry.bucketOf(lastKey) ? at : 0);
            boolean isHeld = seek(in, entry.key());
            at = in.position();
            lastKey = entry.key();
            // One who counts on from the highest version would write what no copy can read.
            if (entry.version() <= Entry.MAX_VERSION && entry.beats(isHeld ? Entry.read(in) : null)) {
                var out = new WireWriter(packed.length + entry.sizeBytes()).raw(packed, 0, at);
                buckets[entry.bucket()] = out.value(entry)
                        .raw(packed, in.position(), in.remaining())
                        .toArray();
                changed.set(entry.bucket());
                winners.add(entry);
            }
        }
        changed.stream().forEach(bucket -> restore(bucket, buckets[bucket]));
        for (Entry winner : winners) {
            listeners.forEach(listener -> tell(() -> listener.accept(winner)));
        }
    }

    /** Runs one listener. Every node gets the same entries, so a bug that one of them meets would otherwise halt all. */
    public void tell(Runnable listener) {
        try {
            listener.run();
        } catch (RuntimeException | AssertionError fault) {
            faults.contain("one part of this node has missed a gossiped entry", fault);
        }
    }

    public void containWith(FaultHandler handler) {
        faults = handler;
    }

    public byte[] packed(int bucket) {
        return buckets[bucket];
    }

    /** Takes back what {@link #packed} gave, and tells no listener. */
    public void restore(int bucket, byte[] packed) {
        long digest = bucket + 1L;
        for (byte next : packed) {
            digest = Long.rotateLeft((digest ^ (next & 0xFF)) * 0x9E3779B97F4A7C15L, 29);
        }
        long difference = digest ^ bucketDigests[bucket];
        buckets[bucket] = packed;
        bucketDigests[bucket] = digest;
        groupDigests[bucket / BUCKETS_PER_GROUP] ^= difference;
        root ^= difference;
    }

    /** Equal for copies that hold the same entries. */
    public long root() {
        return root;
    }

    long groupDigest(int group) {
        return groupDigests[group];
    }

    long bucketDigest(int bucket) {
        return bucketDigests[bucket];
    }
}
