package dev.tidepool.consensus;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer about one cell.
 *
 * @param slot of its newest decided state, or -1 if it has none
 * @param state that state, if the driver's is older
 * @param seat the seat that this state names and the node holds; without one the answer counts for nothing
 * @param suspect whether the seat's disk may be an old copy
 * @param promised for the slot after {@code slot}
 * @param vote in that slot; its value is left empty in the answer to an {@link Accept}
 */
public record Status(
        long slot,
        @Nullable CellState state,
        @Nullable Seat seat,
        boolean suspect,
        Ballot promised,
        @Nullable Vote vote)
        implements Writable {

    public static final Status NO_SUCH_CELL = new Status(-1, null, null, false, Ballot.NONE, null);

    /** Far enough from the end of the range that a driver can count on from it. */
    private static final long MAX_SLOT = 1L << 62;

    public static Status read(WireReader in) {
        var status = new Status(
                in.varint() - 1,
                in.optional(CellState::read),
                in.optional(Seat::read),
                in.bool(),
                Ballot.read(in),
                in.optional(Vote::read));
        WireReader.require(status.slot >= -1 && status.slot < MAX_SLOT, "a slot is out of range");
        WireReader.require(status.state == null || status.state.slot() == status.slot, "a state is of another slot");
        WireReader.require(
                status.vote == null || !status.vote.ballot().outranks(status.promised), "a vote is above its promise");
        return status;
    }

    @Override
    public void write(WireWriter out) {
        out.varint(slot + 1).optional(state, WireWriter::value).optional(seat, WireWriter::value);
        out.bool(suspect).value(promised).optional(vote, WireWriter::value);
    }
}
