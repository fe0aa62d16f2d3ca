package dev.tidepool.wire;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Builds an encoding that {@link WireReader} reads. Fixed-width numbers are big-endian. */
public final class WireWriter {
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
        byte[] out = buffer;
        int at = size;
        out[at] = (byte) (value >>> 24);
        out[at + 1] = (byte) (value >>> 16);
        out[at + 2] = (byte) (value >>> 8);
        out[at + 3] = (byte) value;
        size = at + Integer.BYTES;
        return this;
    }

    public WireWriter int64(long value) {
        return int32((int) (value >>> 32)).int32((int) value);
    }

    /** Seven bits to a byte, so small non-negative numbers are short. */
    public WireWriter varint(long value) {
        reserve(MOST_VARINT_BYTES);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            buffer[size++] = (byte) (rest | 0x80);
        }
        buffer[size++] = (byte) rest;
        return this;
    }

    public WireWriter bytes(Bytes value) {
        return varint(value.size()).raw(value.array, 0, value.size());
    }

    public WireWriter text(String value) {
        return bytes(Bytes.utf8(value));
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

    /** Appends bytes that are already an encoding. */
    public WireWriter raw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, buffer, size, length);
        size += length;
        return this;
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

    public void copyTo(ByteBuffer out) {
        out.put(buffer, 0, size);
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
