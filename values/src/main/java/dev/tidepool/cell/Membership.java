package dev.tidepool.cell;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The seats that vote on a cell's next slot.
 *
 * @param generation how often the seats have been changed
 */
public record Membership(long generation, List<Seat> seats) implements Writable {
    /** No node ever has it, so a seat that names it never votes. */
    public static final int NO_INCARNATION = 0;

    public Membership {
        if (seats.size() != Seat.PER_CELL) {
            throw new IllegalArgumentException("a cell has " + Seat.PER_CELL + " seats, not " + seats.size());
        }
        var nodes = new int[Seat.PER_CELL];
        for (int i = 0; i < nodes.length; i++) {
            nodes[i] = seats.get(i).node();
            for (int earlier = 0; earlier < i; earlier++) {
                if (nodes[i] == nodes[earlier]) {
                    throw new IllegalArgumentException("a node holds two seats of one cell");
                }
            }
        }
    }

    public static Membership read(WireReader in) {
        return readSeats(in.varint(), in);
    }

    static Membership readSeats(long generation, WireReader in) {
        var seats = new ArrayList<Seat>(Seat.PER_CELL);
        for (int left = in.count(); left > 0; left--) {
            seats.add(Seat.read(in));
        }
        return new Membership(generation, seats);
    }

    @Override
    public void write(WireWriter out) {
        writeSeats(out.varint(generation));
    }

    WireWriter writeSeats(WireWriter out) {
        out.varint(Seat.PER_CELL);
        for (int i = 0; i < Seat.PER_CELL; i++) {
            seats.get(i).write(out);
        }
        return out;
    }

    /** The seat that may skip the first phase, if the state is {@linkplain CellState#isAnchored anchored}. */
    public Seat anchor() {
        return seats.get(Seat.PER_CELL - 1);
    }

    public @Nullable Seat seatOf(int node) {
        for (int i = 0; i < Seat.PER_CELL; i++) {
            Seat seat = seats.get(i);
            if (seat.node() == node) {
                return seat;
            }
        }
        return null;
    }

    /** Whether a recovery has ended the cell. Such a state was not decided: it is a guess, and it is the last. */
    public boolean isSealed() {
        for (Seat seat : seats) {
            if (seat.incarnation() != NO_INCARNATION) {
                return false;
            }
        }
        return true;
    }

    public List<Integer> nodes() {
        var nodes = new Integer[Seat.PER_CELL];
        Arrays.setAll(nodes, i -> seats.get(i).node());
        return List.of(nodes);
    }
}
