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
 * @param proof that the vote is allowed
 */
public record Accept(
        long cell, long slot, Vote vote, @Nullable CellState carried, Proof proof) implements Writable {
    public Accept(long cell, long slot, Vote vote, @Nullable CellState carried) {
        this(cell, slot, vote, carried, Proof.NONE);
    }

    /** Reads to the end of the input. */
    static Accept readWithProof(WireReader in) {
        Accept plain = read(in);
        return new Accept(plain.cell, plain.slot, plain.vote, plain.carried, Proof.readTrailing(in));
    }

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
        proof.writeTrailing(out);
    }
}
