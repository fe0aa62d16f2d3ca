package dev.tidepool.consensus;

import dev.tidepool.cell.CellState;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * The second phase: asks for a vote in one slot.
 *
 * @param carried the state of the slot before, for a member that is behind
 */
public record Accept(
        long cell, long slot, Vote vote, @Nullable CellState carried) implements Writable {
    public static Accept read(WireReader in) {
        var accept = new Accept(in.int64(), in.varint(), Vote.read(in), in.optional(CellState::read));
        WireReader.require(
                accept.vote.ballot().outranks(Ballot.TAKEOVER) || accept.vote.equals(Vote.TAKEOVER),
                "only the takeover needs no first phase");
        return accept;
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell).varint(slot).value(vote).optional(carried);
    }
}
