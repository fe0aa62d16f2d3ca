package dev.tidepool.transport.system;

/** The datagrams of one system call, each with its peer. They are either all received or all to be sent. */
public final class Datagrams {
    // Each datagram has an mmsghdr, and further on a sockaddr and an iovec.
    private static final int HEADER_BYTES = 64;
    private static final int NAME_LENGTH = 8;
    private static final int VECTORS = 16;
    private static final int VECTOR_COUNT = 24;
    private static final int RECEIVED_LENGTH = 56;
    private static final int TAIL_BYTES = 48;
    private static final int TAIL_VECTOR = 32;
    private static final int TAIL_LENGTH = 40;

    public final NativeBuffer data;

    private final NativeBuffer structs;
    private final int capacity;
    private final int slotBytes;
    private int size;

    /** A longer datagram than {@code slotBytes} is received cut short. */
    public Datagrams(int capacity, int slotBytes) {
        this.capacity = capacity;
        this.slotBytes = slotBytes;
        this.data = new NativeBuffer(capacity * slotBytes);
        this.structs = NativeBuffer.forStructs(capacity * (HEADER_BYTES + TAIL_BYTES));
        for (int i = 0; i < capacity; i++) {
            long tail = structs.addressOf(tailAt(i), TAIL_BYTES);
            structs.bytes
                    .putLong(i * HEADER_BYTES, tail)
                    .putInt(i * HEADER_BYTES + NAME_LENGTH, Endpoint.STRUCT_BYTES)
                    .putLong(i * HEADER_BYTES + VECTORS, tail + TAIL_VECTOR)
                    .putLong(i * HEADER_BYTES + VECTOR_COUNT, 1)
                    .putLong(tailAt(i) + TAIL_VECTOR, data.addressOf(startOf(i), slotBytes))
                    .putLong(tailAt(i) + TAIL_LENGTH, slotBytes);
        }
    }

    public int size() {
        return size;
    }

    public boolean isFull() {
        return size == capacity;
    }

    /** Where a datagram is in {@link #data}. */
    public int startOf(int index) {
        return index * slotBytes;
    }

    public int receivedLength(int index) {
        return structs.bytes.getInt(index * HEADER_BYTES + RECEIVED_LENGTH);
    }

    public Endpoint source(int index) {
        return Endpoint.read(structs.bytes, tailAt(index));
    }

    /** Adds the datagram that was written at {@code startOf(size())}. */
    public void add(int length, Endpoint to) {
        if (isFull() || length < 0 || length > slotBytes) {
            throw new IndexOutOfBoundsException("no room for a datagram of " + length + " bytes");
        }
        to.write(structs.bytes, tailAt(size));
        structs.bytes.putLong(tailAt(size) + TAIL_LENGTH, length);
        size++;
    }

    int capacity() {
        return capacity;
    }

    void setSize(int size) {
        this.size = size;
    }

    long headersFrom(int index) {
        return structs.addressOf(index * HEADER_BYTES, (capacity - index) * HEADER_BYTES);
    }

    private int tailAt(int index) {
        return capacity * HEADER_BYTES + index * TAIL_BYTES;
    }
}
