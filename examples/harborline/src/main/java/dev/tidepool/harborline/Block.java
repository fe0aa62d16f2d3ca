package dev.tidepool.harborline;

import java.nio.ByteBuffer;

/**
 * One block's content.
 *
 * @param version chosen by the volume's host, and higher for each write, so that a late packet undoes nothing
 */
public record Block(int index, long version, ByteBuffer data) {
    public static final int PER_VOLUME = 256;
    public static final int DATA_BYTES = 4096;
    static final int ENCODED_BYTES = Integer.BYTES + Long.BYTES + DATA_BYTES;

    public Block {
        if (index < 0 || index >= PER_VOLUME || data.remaining() != DATA_BYTES) {
            throw new IllegalArgumentException("a volume has " + PER_VOLUME + " blocks of " + DATA_BYTES + " bytes");
        }
    }

    public static Block blank(int index) {
        return new Block(index, 0, ByteBuffer.allocate(DATA_BYTES));
    }

    /** Other data under the same version are those of a write that a full disk cut short. */
    boolean replaces(Block held) {
        return version > held.version || (version == held.version && !data.equals(held.data));
    }

    static Block read(ByteBuffer in) {
        return new Block(in.getInt(), in.getLong(), in.slice());
    }

    ByteBuffer writeTo(ByteBuffer out) {
        return out.putInt(index).putLong(version).put(data.duplicate());
    }
}
