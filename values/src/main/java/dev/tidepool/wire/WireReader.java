package dev.tidepool.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link WireWriter} wrote. Whatever the input, it throws nothing but {@link MalformedException}. */
public final class WireReader {
    private final byte[] buffer;
    private int position;

    public WireReader(byte[] buffer) {
        this.buffer = buffer;
    }

    /** Reads one value that must end where the input does. A constructor's refusal counts as malformed input. */
    public <T> T whole(Function<WireReader, T> reader) {
        try {
            T value = reader.apply(this);
            require(!hasMore(), "bytes are left over");
            return value;
        } catch (IllegalArgumentException refusal) {
            throw new MalformedException(String.valueOf(refusal.getMessage()));
        }
    }

    /** An unsigned byte. */
    public int int8() {
        int at = position;
        if (at == buffer.length) {
            throw endsEarly();
        }
        position = at + 1;
        return buffer[at] & 0xFF;
    }

    public boolean bool() {
        int value = int8();
        require(value <= 1, "a flag is neither 0 nor 1");
        return value == 1;
    }

    public int int32() {
        return intAt(buffer, skip(Integer.BYTES));
    }

    public long int64() {
        int at = skip(Long.BYTES);
        return ((long) intAt(buffer, at) << 32) | (intAt(buffer, at + Integer.BYTES) & 0xFFFF_FFFFL);
    }

    private static int intAt(byte[] in, int at) {
        return (in[at + 3] & 0xFF) | ((in[at + 2] & 0xFF) << 8) | ((in[at + 1] & 0xFF) << 16) | (in[at] << 24);
    }

    public long varint() {
        byte[] in = buffer;
        int at = position;
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            if (at == in.length) {
                throw endsEarly();
            }
            int next = in[at++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                position = at;
                return value;
            }
        }
        throw new MalformedException("a number is too long");
    }

    /** A varint from 0 to {@code most}. */
    public int upTo(int most) {
        long value = varint();
        require(value >= 0 && value <= most, "a number is out of range");
        return (int) value;
    }

    public Bytes bytes() {
        byte[] bytes = byteArray();
        return bytes.length == 0 ? Bytes.EMPTY : Bytes.wrap(bytes);
    }

    /** As {@link #bytes}. */
    public byte[] byteArray() {
        int length = upTo(buffer.length);
        int at = skip(length);
        return length == 0 ? Bytes.EMPTY.array : Arrays.copyOfRange(buffer, at, at + length);
    }

    public String text() {
        int length = upTo(buffer.length);
        return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
    }

    /** Steps over what {@link #bytes} or {@link #text} would read. */
    public void skipBytes() {
        skip(upTo(buffer.length));
    }

    /** The choice whose index was written as a varint. */
    public <T> T oneOf(List<T> choices) {
        return choices.get(upTo(choices.size() - 1));
    }

    public <T> @Nullable T optional(Function<WireReader, T> reader) {
        return bool() ? reader.apply(this) : null;
    }

    /** How many values follow, each of at least a byte. */
    public int count() {
        return upTo(buffer.length - position);
    }

    public <T> List<T> list(Function<WireReader, T> reader) {
        int count = count();
        if (count == 0) {
            return List.of();
        }
        var values = new ArrayList<T>(count);
        for (int i = 0; i < count; i++) {
            values.add(reader.apply(this));
        }
        return values;
    }

    /** Of two values with one key, the later counts. */
    public <K extends Comparable<K>, V> Map<K, V> map(Function<WireReader, K> key, Function<WireReader, V> value) {
        var map = new TreeMap<K, V>();
        for (int left = count(); left > 0; left--) {
            map.put(key.apply(this), value.apply(this));
        }
        return map;
    }

    /** Steps over bytes, and returns the position of the first. */
    public int skip(int length) {
        int at = position;
        if (length > buffer.length - at) {
            throw endsEarly();
        }
        position = at + length;
        return at;
    }

    private static MalformedException endsEarly() {
        return new MalformedException("the input ends early");
    }

    /** Steps over the next bytes if they are the same as these of another input, and says whether it did. */
    public boolean skipIfSame(WireReader other, int from, int to) {
        int length = to - from;
        boolean same = length <= buffer.length - position
                && Arrays.equals(buffer, position, position + length, other.buffer, from, to);
        position += same ? length : 0;
        return same;
    }

    /** Goes back to an earlier {@link #position}. */
    public void rewindTo(int earlier) {
        position = earlier;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return buffer.length - position;
    }

    public boolean hasMore() {
        return position < buffer.length;
    }

    /** For a reader's own rules: input that breaks one is malformed. */
    public static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }
}
