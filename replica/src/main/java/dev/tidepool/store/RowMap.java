package dev.tidepool.store;

import org.jspecify.annotations.Nullable;

/**
 * A hash table from long to bytes, with no object for each entry. The top bits of a hash choose one of many parts, and
 * the next bits a slot there. So growing moves one part only, and a scan can go by hash, whatever the table's size.
 */
final class RowMap {
    private static final int HASH_BITS = 62;
    private static final long HASH_END = 1L << HASH_BITS;
    private static final long HASHES_PER_PLACE = HASH_END / Store.PLACES;

    /** With 4 million rows, a part that grows moves about 12,000. */
    private static final int PART_BITS = 8;

    private static final int BITS_IN_PART = HASH_BITS - PART_BITS;
    private static final int LEAST_SLOT_BITS = 2;
    private static final int CACHE_LINE_BYTES = 64;

    private final @Nullable Part[] parts = new Part[1 << PART_BITS];
    private final long seed;
    private int size;

    /** Keeps the compiler from dropping the reads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    /** The seed must be random: rows that arrive in the order of this table's own scan would pile up in few slots. */
    RowMap(long seed) {
        this.seed = seed;
    }

    int size() {
        return size;
    }

    byte @Nullable [] get(long key) {
        long hash = hash(key);
        Part part = parts[partOf(hash)];
        return part == null ? null : part.values[part.find(key, hash)];
    }

    /**
     * Brings rows into the processor's cache. A look-up waits for memory several times in a row, while in loops this
     * short the waits of many overlap.
     */
    void prefetch(long[] keys, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long hash = hash(keys[i]);
            Part part = parts[partOf(hash)];
            if (part != null) {
                int home = part.home(hash);
                sum += part.keys[home] + (part.values[home] == null ? 0 : 1);
            }
        }
        var rows = new byte[count][];
        for (int i = 0; i < count; i++) {
            rows[i] = get(keys[i]);
        }
        prefetched += sum;
        prefetch(rows, 0, count);
    }

    private void prefetch(byte[] @Nullable [] rows, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            byte[] row = rows[i];
            if (row != null && row.length > CACHE_LINE_BYTES) {
                sum += row[CACHE_LINE_BYTES] + row[row.length - 1];
            }
        }
        prefetched += sum;
    }

    /** Returns the value that was replaced. */
    byte @Nullable [] put(long key, byte[] value) {
        long hash = hash(key);
        Part part = parts[partOf(hash)];
        if (part == null) {
            part = new Part(LEAST_SLOT_BITS);
            parts[partOf(hash)] = part;
        }
        byte[] old = part.put(key, hash, value);
        if (old == null) {
            size++;
            if (part.rows > part.keys.length / 4 * 3) {
                parts[partOf(hash)] = part.resized(part.slotBits + 1);
            }
        }
        return old;
    }

    /** Returns the value that was removed. */
    byte @Nullable [] remove(long key) {
        long hash = hash(key);
        Part part = parts[partOf(hash)];
        if (part == null) {
            return null;
        }
        int slot = part.find(key, hash);
        byte[] old = part.values[slot];
        if (old != null) {
            size--;
            part.vacate(slot);
            if (part.rows < part.keys.length / 8) {
                parts[partOf(hash)] = part.resized(part.slotBits - 1);
            }
        }
        return old;
    }

    /** The cursor is the least hash that has yet to be visited. See {@link Store#scan}. */
    long scan(long cursor, int count, Store.Visitor visitor) {
        return scan(cursor, HASH_END, count, visitor);
    }

    int placeOf(long key) {
        return (int) (hash(key) / HASHES_PER_PLACE);
    }

    void visit(int fromPlace, long toPlace, Store.Visitor visitor) {
        scan(fromPlace * HASHES_PER_PLACE, toPlace * HASHES_PER_PLACE, Integer.MAX_VALUE, visitor);
    }

    private long scan(long cursor, long end, int count, Store.Visitor visitor) {
        long from = cursor;
        int visited = 0;
        Part first = from >= 0 && from < HASH_END ? parts[partOf(from)] : null;
        if (first != null) {
            int home = first.home(from);
            long slots = Math.min(2L * count, (end - from) >>> (BITS_IN_PART - first.slotBits));
            prefetch(first.values, home, (int) Math.min(first.values.length, home + slots));
        }
        while (size > 0 && from >= 0 && from < end) {
            if (visited >= Math.max(1, count)) {
                return from;
            }
            Part part = parts[partOf(from)];
            int rangeBits = BITS_IN_PART;
            if (part != null && part.rows > 0) {
                rangeBits -= part.slotBits;
                visited += part.visitHome(from, end, visitor);
            }
            from = ((from >>> rangeBits) + 1) << rangeBits;
        }
        return 0;
    }

    private long hash(long key) {
        long mixed = key ^ seed;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return mixed >>> (Long.SIZE - HASH_BITS);
    }

    private static int partOf(long hash) {
        return (int) (hash >>> BITS_IN_PART);
    }

    /** Open addressing with linear probing. A slot is free when its value is null. */
    private final class Part {
        final int slotBits;
        final int mask;
        final long[] keys;
        final byte[] @Nullable [] values;
        int rows;

        Part(int slotBits) {
            this.slotBits = slotBits;
            mask = (1 << slotBits) - 1;
            keys = new long[1 << slotBits];
            values = new byte[1 << slotBits][];
        }

        int home(long hash) {
            return (int) (hash >>> (BITS_IN_PART - slotBits)) & mask;
        }

        /** The key's slot, or the free one where it belongs. */
        int find(long key, long hash) {
            int slot = home(hash);
            while (values[slot] != null && keys[slot] != key) {
                slot = (slot + 1) & mask;
            }
            return slot;
        }

        byte @Nullable [] put(long key, long hash, byte[] value) {
            int slot = find(key, hash);
            byte[] old = values[slot];
            keys[slot] = key;
            values[slot] = value;
            rows += old == null ? 1 : 0;
            return old;
        }

        /** Shifts later rows back, so that no row is parted from its home by a free slot. */
        void vacate(int slot) {
            int gap = slot;
            for (int next = (gap + 1) & mask; values[next] != null; next = (next + 1) & mask) {
                if (((next - home(hash(keys[next]))) & mask) >= ((next - gap) & mask)) {
                    keys[gap] = keys[next];
                    values[gap] = values[next];
                    gap = next;
                }
            }
            values[gap] = null;
            rows--;
        }

        /** Visits and counts the rows that share the home of this hash and lie from it up to the end. */
        int visitHome(long from, long end, Store.Visitor visitor) {
            int home = home(from);
            int visited = 0;
            for (int slot = home; values[slot] != null; slot = (slot + 1) & mask) {
                long hash = hash(keys[slot]);
                if (home(hash) == home && hash >= from && hash < end) {
                    visitor.visit(keys[slot], values[slot]);
                    visited++;
                }
            }
            return visited;
        }

        Part resized(int newSlotBits) {
            var resized = new Part(newSlotBits);
            for (int slot = 0; slot < keys.length; slot++) {
                if (values[slot] != null) {
                    resized.put(keys[slot], hash(keys[slot]), values[slot]);
                }
            }
            return resized;
        }
    }
}
