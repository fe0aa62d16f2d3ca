package dev.tidepool.cell;

import dev.tidepool.env.Invariant;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Arrays;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cell's immutable map, kept as its own encoding: pairs in key order. No value is empty, so an empty value stands
 * for an absent key everywhere.
 */
public final class Keys implements Writable {
    public static final Keys NONE = new Keys(new byte[0]);

    /** Stands for the keys in an {@linkplain CellState#outline outline}. It can be neither read nor encoded. */
    static final Keys OMITTED = new Keys(new byte[0]);

    private final byte[] pairs;

    private Keys(byte[] pairs) {
        this.pairs = pairs;
    }

    public static Keys read(WireReader in) {
        byte[] pairs = in.byteArray();
        int at = 0;
        while (at < pairs.length) {
            at = endOfField(pairs, endOfField(pairs, at));
        }
        WireReader.require(at == pairs.length, "the keys end early");
        return pairs.length == 0 ? NONE : new Keys(pairs);
    }

    @Override
    public void write(WireWriter out) {
        Invariant.check(!isOmitted(), "an outline was about to be sent or stored as a state");
        out.varint(pairs.length).raw(pairs, 0, pairs.length);
    }

    public int sizeBytes() {
        return pairs.length;
    }

    /** What one pair adds to {@link #sizeBytes}. */
    public static int sizeOf(Bytes key, Bytes value) {
        return new WireWriter().bytes(key).bytes(value).size();
    }

    public Bytes get(Bytes key) {
        return find(pairs, reader(), pairs.length, key);
    }

    /** As {@link #get}, in an encoding that starts at this position. A shard's is too large to copy for one key. */
    public static Bytes getInPlace(byte[] encoded, int position, Bytes key) {
        var in = new WireReader(encoded);
        in.skip(position);
        int length = in.count();
        return find(encoded, in, in.position() + length, key);
    }

    private static Bytes find(byte[] pairs, WireReader in, int end, Bytes key) {
        byte[] wanted = key.toArray();
        seek(pairs, in, end, wanted);
        return in.position() < end && isKey(pairs, in, wanted) ? in.bytes() : Bytes.EMPTY;
    }

    /** Visits the pairs in key order. */
    public void forEach(BiConsumer<Bytes, Bytes> visitor) {
        for (WireReader in = reader(); in.hasMore(); ) {
            visitor.accept(in.bytes(), in.bytes());
        }
    }

    /** Gives a reader at the start of each value, which the visitor may read as far as it likes. It copies nothing. */
    public void forEachValue(Consumer<WireReader> visitor) {
        WireReader in = reader();
        while (in.hasMore()) {
            in.skipBytes();
            int end = in.count() + in.position();
            visitor.accept(in);
            in.skip(end - in.position());
        }
    }

    /** In order, and not to be changed. */
    public SortedMap<Bytes, Bytes> under(Bytes prefix) {
        var found = new TreeMap<Bytes, Bytes>();
        byte[] start = prefix.toArray();
        forEach((key, value) -> {
            if (key.size() >= start.length && Arrays.equals(key.toArray(), 0, start.length, start, 0, start.length)) {
                found.put(key, value);
            }
        });
        return Collections.unmodifiableSortedMap(found);
    }

    /** Sets each key to its value, and removes those whose value is empty. */
    public Keys with(SortedMap<Bytes, Bytes> changes) {
        var out = new WireWriter(pairs.length + 64);
        WireReader in = reader();
        changes.forEach((key, value) -> {
            byte[] wanted = key.toArray();
            int from = in.position();
            seek(pairs, in, pairs.length, wanted);
            int at = in.position();
            out.raw(pairs, from, at - from);
            if (in.hasMore() && isKey(pairs, in, wanted)) {
                skipField(in);
            } else {
                in.rewindTo(at);
            }
            if (!value.isEmpty()) {
                out.bytes(key).bytes(value);
            }
        });
        return new Keys(
                out.raw(pairs, in.position(), pairs.length - in.position()).toArray());
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isOmitted() {
        return this == OMITTED;
    }

    private WireReader reader() {
        Invariant.check(!isOmitted(), "the keys of an outline were read");
        return new WireReader(pairs);
    }

    /** Moves to the first pair whose key is not below the given one. */
    private static void seek(byte[] pairs, WireReader in, int end, byte[] key) {
        int at = in.position();
        while (at < end && isBelow(pairs, at, key)) {
            at = endOfField(pairs, endOfField(pairs, at));
        }
        in.skip(at - in.position());
    }

    private static boolean isBelow(byte[] pairs, int field, byte[] key) {
        int from = field + 1;
        while (pairs[from - 1] < 0) {
            from++;
        }
        // Most keys differ within a few bytes, and a call into the library would cost more than those.
        int length = endOfField(pairs, field) - from;
        for (int i = 0; i < length && i < key.length; i++) {
            if (pairs[from + i] != key[i]) {
                return Byte.compareUnsigned(pairs[from + i], key[i]) < 0;
            }
        }
        return length < key.length;
    }

    /** Each look-up walks a shard's thousand fields, and nearly all have a length of one byte. */
    private static int endOfField(byte[] pairs, int at) {
        return at < pairs.length && pairs[at] >= 0 ? at + 1 + pairs[at] : endOfLongField(pairs, at);
    }

    private static int endOfLongField(byte[] pairs, int at) {
        var in = new WireReader(pairs);
        in.skip(at);
        in.skipBytes();
        return in.position();
    }

    private static boolean isKey(byte[] pairs, WireReader in, byte[] key) {
        int from = skipField(in);
        return Arrays.equals(pairs, from, in.position(), key, 0, key.length);
    }

    private static int skipField(WireReader in) {
        return in.skip(in.upTo(Integer.MAX_VALUE));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Keys that && isOmitted() == that.isOmitted() && Arrays.equals(pairs, that.pairs);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(pairs);
    }

    @Override
    public String toString() {
        if (isOmitted()) {
            return "(omitted)";
        }
        return under(Bytes.EMPTY).toString();
    }
}
