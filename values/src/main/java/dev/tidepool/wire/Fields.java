package dev.tidepool.wire;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of a message or a stored form, by tag. A reader keeps the fields that it does not know and writes
 * them back, so a later release can add one. A tag is never reused. A field that is unsafe to ignore needs a new
 * protocol level.
 */
public record Fields(SortedMap<Integer, Bytes> byTag) implements Writable {
    public static final Fields NONE = new Fields(Collections.emptySortedMap());

    private static final int MAX_TAG = 127;

    /** The same fields, with this one set, or left out if its value is null. */
    public Fields with(int tag, @Nullable Writable value) {
        if (tag < 0 || tag > MAX_TAG) {
            throw new IllegalArgumentException("a tag is from 0 to " + MAX_TAG);
        }
        var changed = new TreeMap<>(byTag);
        if (value == null) {
            changed.remove(tag);
        } else {
            changed.put(tag, Bytes.wrap(new WireWriter().encode(value)));
        }
        return new Fields(changed);
    }

    /** Null if the field is absent. Call it while the message is read, since it throws on a malformed value. */
    public <T> @Nullable T get(int tag, Function<WireReader, T> reader) {
        Bytes value = byTag.get(tag);
        return value == null ? null : new WireReader(value.array).whole(reader);
    }

    @Override
    public void write(WireWriter out) {
        out.list(byTag.entrySet(), (to, field) -> to.varint(field.getKey()).bytes(field.getValue()));
    }

    public static Fields read(WireReader in) {
        int count = in.count();
        if (count == 0) {
            return NONE;
        }
        var byTag = new TreeMap<Integer, Bytes>();
        for (int i = 0; i < count; i++) {
            WireReader.require(byTag.put(in.upTo(MAX_TAG), in.bytes()) == null, "a field comes twice");
        }
        return new Fields(byTag);
    }

    /** For the very end of a form. With no field it writes nothing. */
    public void writeTrailing(WireWriter out) {
        if (!byTag.isEmpty()) {
            write(out);
        }
    }

    public static Fields readTrailing(WireReader in) {
        return in.hasMore() ? read(in) : NONE;
    }
}
