package dev.tidepool.cell;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * A node's right to vote in one cell. The node grants it durably before any state names it, and never grants the same
 * one twice, so a node that lost or dropped a seat cannot be mistaken for one that has not voted yet.
 */
public record Seat(int node, int incarnation, int serial) implements Writable {
    /** The seats of every cell. */
    public static final int PER_CELL = 7;

    public static final int MAJORITY = 4;

    public static Seat read(WireReader in) {
        return new Seat(in.int32(), in.int32(), in.upTo(Integer.MAX_VALUE));
    }

    /** Written out, since a record's own is a chain of method handles that only the optimizing compiler flattens. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Seat seat
                && node == seat.node
                && incarnation == seat.incarnation
                && serial == seat.serial;
    }

    @Override
    public int hashCode() {
        return (node * 31 + incarnation) * 31 + serial;
    }

    @Override
    public void write(WireWriter out) {
        out.int32(node).int32(incarnation).varint(serial);
    }
}
