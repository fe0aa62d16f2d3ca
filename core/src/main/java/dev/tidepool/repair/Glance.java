package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.member.Replica;
import dev.tidepool.wire.WireReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a pass over the table needs of a row. It is read from the row's first bytes, at a fraction of the cost of a
 * whole {@link Replica}, whose layout it follows.
 */
record Glance(long cell, List<Seat> seats) {
    /** Null unless the node has a seat in a cell that is not deleted. */
    static @Nullable Glance at(byte[] row, int self) {
        var in = new WireReader(row);
        List<Seat> granted = in.list(each -> {
            var seat = new Seat(self, each.int32(), (int) each.varint());
            each.varint(); // The generation that it was offered for.
            return seat;
        });
        if (!in.bool()) {
            return null;
        }
        long cell = in.int64();
        in.varint(); // The slot.
        in.varint(); // The generation.
        List<Seat> seats = in.list(Seat::read);
        skipText(in); // The name.
        in.varint(); // The epoch.
        skipText(in); // The primary.
        if (in.bool()) {
            skipText(in); // The secondary.
        }
        in.varint(); // The takeovers.
        boolean deleted = in.bool();
        return deleted || !holdsOneOf(granted, seats, self) ? null : new Glance(cell, seats);
    }

    static @Nullable Glance at(Replica replica, int self) {
        CellState state = replica.state();
        return state == null || state.deleted() || replica.seat(self) == null
                ? null
                : new Glance(state.cell(), state.membership().seats());
    }

    private static boolean holdsOneOf(List<Seat> granted, List<Seat> seats, int self) {
        for (int i = 0; i < seats.size(); i++) {
            if (seats.get(i).node() == self) {
                return granted.contains(seats.get(i));
            }
        }
        return false;
    }

    private static void skipText(WireReader in) {
        in.skip((int) in.varint());
    }
}
