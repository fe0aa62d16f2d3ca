package dev.tidepool.store;

import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** All rows in memory, by table code, and the encoding of changes to them. */
final class Tables {
    /** The store's own table, which callers cannot name. */
    static final int OWN = 0;

    static final int COUNT =
            1 + Arrays.stream(Table.values()).mapToInt(Table::code).max().orElseThrow();

    /** Added to a table's code, it marks the value as a {@link Patch}. */
    static final int PATCH = 0x40;

    private static final int REMOVAL = 0x80;

    /** The table, the key and a typical length. */
    private static final int ROW_OVERHEAD_BYTES = 11;

    /** What a row takes of the heap beyond that: its array's header, and its share of the hash table. */
    private static final int ROW_HEAP_BYTES = 32;

    /** What the index of a node's cells takes for each. */
    private static final int INDEX_BYTES = 40;

    private final RowMap[] maps = new RowMap[COUNT];
    private long liveBytes;
    private long heapBytes;

    Tables(RandomGenerator random) {
        Arrays.setAll(maps, table -> new RowMap(random.nextLong()));
    }

    RowMap rows(int table) {
        return maps[table];
    }

    /** About how much log one copy of every row takes. */
    long liveBytes() {
        return liveBytes;
    }

    long heapBytes() {
        return heapBytes + (long) INDEX_BYTES * maps[Table.REPLICAS.code()].size();
    }

    /** A null value removes the row. Returns the value that it had. */
    byte @Nullable [] change(int table, long key, byte @Nullable [] value) {
        byte[] old = value == null ? maps[table].remove(key) : maps[table].put(key, value);
        liveBytes += rowBytes(value) - rowBytes(old);
        heapBytes += heapBytes(value) - heapBytes(old);
        return old;
    }

    private static int heapBytes(byte @Nullable [] value) {
        return value == null ? 0 : ROW_HEAP_BYTES + rowBytes(value);
    }

    static int rowBytes(byte @Nullable [] value) {
        return value == null ? 0 : ROW_OVERHEAD_BYTES + value.length;
    }

    static void encode(WireWriter out, int table, long key, byte @Nullable [] value) {
        if (value == null) {
            out.int8(table | REMOVAL).int64(key);
        } else {
            out.int8(table).int64(key).varint(value.length).raw(value, 0, value.length);
        }
    }

    /** Applies the changes of a frame. */
    void replay(Frame frame) {
        byte[] bytes = frame.bytes();
        var in = new WireReader(bytes);
        in.skip(Frame.HEADER_BYTES);
        while (in.hasMore()) {
            int kind = in.int8();
            int table = kind & ~(REMOVAL | PATCH);
            if (table >= COUNT) {
                throw new MalformedException("there is no table " + table);
            }
            long key = in.int64();
            byte[] value = null;
            if ((kind & REMOVAL) == 0) {
                int length = in.upTo(bytes.length);
                value = Arrays.copyOfRange(bytes, in.skip(length), in.position());
            }
            if (value != null && (kind & PATCH) != 0) {
                // Replay begins with a checkpoint's pass, which has yet to copy any row that is missing here.
                byte[] old = maps[table].get(key);
                value = old == null ? null : Patch.apply(value, old);
            }
            change(table, key, value);
        }
    }
}
