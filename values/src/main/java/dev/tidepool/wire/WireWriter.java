package dev.tidepool.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Builds an encoding that {@link WireReader} reads. Fixed-width numbers are big-endian. */
public final class WireWriter implements Writable {
    private static final int MOST_VARINT_BYTES = 10;

    /** A writer that is used again does not keep the room that one large value took. */
    private static final int MOST_KEPT_BYTES = 128 * 1024;

    private byte[] buffer;
    private int size;

    public WireWriter() {
        this(192);
    }

    public WireWriter(int expectedBytes) {
        buffer = new byte[expectedBytes];
    }

    public WireWriter int8(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public WireWriter bool(boolean value) {
        return int8(value ? 1 : 0);
    }

    public WireWriter int32(int value) {
        reserve(Integer.BYTES);
        putInt(buffer, size, value);
        size += Integer.BYTES;
        return this;
    }

    public WireWriter int64(long value) {
        reserve(Long.BYTES);
        putInt(buffer, size, (int) (value >>> 32));
        putInt(buffer, size + Integer.BYTES, (int) value);
        size += Long.BYTES;
        return this;
    }

    private static void putInt(byte[] out, int at, int value) {
        out[at + 3] = (byte) value;
        out[at + 2] = (byte) (value >>> 8);
        out[at + 1] = (byte) (value >>> 16);
        out[at] = (byte) (value >>> 24);
    }

    /** Seven bits to a byte, so small non-negative numbers are short. */
    public WireWriter varint(long value) {
        reserve(MOST_VARINT_BYTES);
        byte[] out = buffer;
        int at = size;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            out[at++] = (byte) (rest | 0x80);
        }
        out[at] = (byte) rest;
        size = at + 1;
        return this;
    }

    public WireWriter bytes(Bytes value) {
        return varint(value.size()).raw(value.array, 0, value.size());
    }

    public WireWriter text(String value) {
        byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
        return varint(utf8.length).raw(utf8, 0, utf8.length);
    }

    public WireWriter value(Writable value) {
        value.write(this);
        return this;
    }

    public <T> WireWriter optional(@Nullable T value, BiConsumer<WireWriter, T> writer) {
        bool(value != null);
        if (value != null) {
            writer.accept(this, value);
        }
        return this;
    }

    public WireWriter optional(@Nullable Writable value) {
        return value == null ? int8(0) : int8(1).value(value);
    }

    public <T> WireWriter list(Collection<T> values, BiConsumer<WireWriter, T> writer) {
        varint(values.size());
        for (T value : values) {
            writer.accept(this, value);
        }
        return this;
    }

    public WireWriter list(Collection<? extends Writable> values) {
        return list(values, WireWriter::value);
    }

    public <K, V> WireWriter map(Map<K, V> map, BiConsumer<WireWriter, K> key, BiConsumer<WireWriter, V> value) {
        return list(map.entrySet(), (out, entry) -> {
            key.accept(out, entry.getKey());
            value.accept(out, entry.getValue());
        });
    }

    /** Appends bytes that are already an encoding. */
    public WireWriter raw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, buffer, size, length);
        size += length;
        return this;
    }

    /** Appends again what it wrote between two earlier {@linkplain #size sizes}. */
    public WireWriter repeat(int from, int to) {
        return raw(buffer, from, to - from);
    }

    public int size() {
        return size;
    }

    public WireWriter clear() {
        size = 0;
        if (buffer.length > MOST_KEPT_BYTES) {
            buffer = new byte[MOST_KEPT_BYTES];
        }
        return this;
    }

    /** Appends what it holds. */
    @Override
    public void write(WireWriter out) {
        out.raw(buffer, 0, size);
    }

    public void copyTo(ByteBuffer out) {
        out.put(buffer, 0, size);
    }

    /** The value's encoding. It takes the place of what the writer held, so that one writer can serve for many values. */
    public byte[] encode(Writable value) {
        return clear().value(value).toArray();
    }

    public byte[] toArray() {
        return Arrays.copyOf(buffer, size);
    }

    private void reserve(int more) {
        if (size + more > buffer.length) {
            grow(more);
        }
    }

    private void grow(int more) {
        buffer = Arrays.copyOf(buffer, Math.max(size + more, 2 * buffer.length));
    }
}
