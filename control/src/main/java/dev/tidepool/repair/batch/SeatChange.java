package dev.tidepool.repair.batch;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A swap, told to a node that holds the state before it. The node works out the vote or the next state, and uses it only
 * if the checksum fits.
 *
 * @param slot in which the swap is decided
 * @param positions one bit for each of the new seats
 */
public record SeatChange(long cell, long slot, int positions, List<Seat> seats, Bytes lives, int checksum)
        implements Writable {
    /** Beside the positions, if lives follow the seats. Only an anchored cell has any. */
    private static final int NAMES_LIVES = 1 << Seat.PER_CELL;

    /** The value that decides these seats. */
    public static Batch valueFor(Membership next) {
        return valueFor(new Action.Reseat(next));
    }

    private static Batch valueFor(Action.Reseat swap) {
        return new Batch(List.of(new Command(Command.ANONYMOUS, 0, swap)));
    }

    static SeatChange between(Membership before, Action.Reseat swap, long cell, long slot, Writable meant) {
        Membership after = swap.next();
        int positions = 0;
        var seats = new ArrayList<Seat>();
        for (int at = 0; at < Seat.PER_CELL; at++) {
            if (!after.seats().get(at).equals(before.seats().get(at))) {
                positions |= 1 << at;
                seats.add(after.seats().get(at));
            }
        }
        return new SeatChange(cell, slot, positions, seats, swap.lives(), checksumOf(meant));
    }

    static SeatChange read(WireReader in) {
        long cell = in.int64();
        long slot = in.varint();
        int bits = in.upTo(2 * NAMES_LIVES - 1);
        List<Seat> seats = in.list(Seat::read);
        Bytes lives = bits >= NAMES_LIVES ? in.bytes() : Bytes.EMPTY;
        var change = new SeatChange(cell, slot, bits % NAMES_LIVES, seats, lives, in.int32());
        WireReader.require(Integer.bitCount(change.positions) == change.seats.size(), "a seat has no position");
        return change;
    }

    /** Null if a node would get two seats, so that these cannot be the seats before the swap. */
    @Nullable
    Batch valueAfter(Membership before) {
        var next = new ArrayList<Seat>();
        Iterator<Seat> changed = seats.iterator();
        for (int at = 0; at < Seat.PER_CELL; at++) {
            Seat seat =
                    (positions >> at & 1) == 1 ? changed.next() : before.seats().get(at);
            for (Seat earlier : next) {
                if (earlier.node() == seat.node()) {
                    return null;
                }
            }
            next.add(seat);
        }
        return valueFor(new Action.Reseat(new Membership(before.generation() + 1, next), lives));
    }

    boolean means(Writable workedOut) {
        return checksum == checksumOf(workedOut);
    }

    private static int checksumOf(Writable value) {
        var crc = new CRC32C();
        crc.update(value.encode());
        return (int) crc.getValue();
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell)
                .varint(slot)
                .varint(lives.isEmpty() ? positions : positions | NAMES_LIVES)
                .list(seats);
        if (!lives.isEmpty()) {
            out.bytes(lives);
        }
        out.int32(checksum);
    }
}
