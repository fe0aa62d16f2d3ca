package dev.tidepool.consensus;

import dev.tidepool.cell.CellState;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The second phase: asks for a vote in one slot.
 *
 * @param carried the state of the slot before, for a member that is behind
 * @param proof that the vote is allowed
 * @param askers from a leader whose own value it is: who asked for each command
 */
public record Accept(
        long cell, long slot, Vote vote, @Nullable CellState carried, Proof proof, List<Asker> askers)
        implements Writable {
    public Accept(long cell, long slot, Vote vote, @Nullable CellState carried, Proof proof) {
        this(cell, slot, vote, carried, proof, List.of());
    }

    public Accept(long cell, long slot, Vote vote, @Nullable CellState carried) {
        this(cell, slot, vote, carried, Proof.NONE);
    }

    /** Reads to the end of the input. */
    static Accept readWithProof(WireReader in) {
        Accept plain = read(in);
        return new Accept(
                plain.cell, plain.slot, plain.vote, plain.carried, Proof.readTrailing(in), Asker.readTrailing(in));
    }

    public Accept withAskers(List<Asker> named) {
        return named.isEmpty() ? this : new Accept(cell, slot, vote, carried, proof, named);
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
        if (askers.isEmpty()) {
            proof.writeTrailing(out);
        } else {
            out.list(proof.words()).list(askers);
        }
    }
}
