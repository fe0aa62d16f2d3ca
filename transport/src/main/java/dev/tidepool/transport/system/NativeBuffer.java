package dev.tidepool.transport.system;

import com.kenai.jffi.MemoryIO;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/** Memory that Java and C both see. It comes from malloc, so it starts at a multiple of 16, as Nettle 4 needs. */
public final class NativeBuffer {
    private static final MemoryIO MEMORY = MemoryIO.getInstance();

    /** For absolute reads and writes only. */
    public final ByteBuffer bytes;

    private final long address;
    private final int size;

    /** Its numbers are big-endian, as on the wire. */
    public NativeBuffer(int size) {
        this.bytes = ByteBuffer.allocateDirect(size);
        this.address = MEMORY.getDirectBufferAddress(bytes);
        this.size = size;
    }

    /** Its numbers are in the processor's order. */
    static NativeBuffer forStructs(int size) {
        var buffer = new NativeBuffer(size);
        buffer.bytes.order(ByteOrder.nativeOrder());
        return buffer;
    }

    /** As the buffer's own bulk read, which calls into the JVM twice unless it is optimized. */
    public void copyTo(byte[] target, int at, int length) {
        MEMORY.getByteArray(addressOf(at, length), target, 0, length);
    }

    public void copyFrom(byte[] source, int at, int length) {
        MEMORY.putByteArray(addressOf(at, length), source, 0, length);
    }

    long address() {
        return address;
    }

    /** C checks no bounds, so this does. */
    long addressOf(int at, int length) {
        return address + Objects.checkFromIndexSize(at, length, size);
    }
}
