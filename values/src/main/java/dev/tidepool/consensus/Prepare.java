package dev.tidepool.consensus;

import dev.tidepool.cell.CellState;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read, or with a ballot the first phase. It names no slot: each member answers for the one after its own state.
 *
 * @param knownSlot the reply carries the state only if it is newer than this; -1 if the driver has none
 * @param lastEpoch a member past this epoch promises nothing, so that a deposed copy cannot disturb the primary
 * @param claimant a server that asks to take over, as the secondary of {@code lastEpoch}
 * @param carried a decided state, for a member that is behind
 * @param recordOnly it is for a promote or an attach. The reply may then hold an {@linkplain CellState#outline outline},
 *     promise the {@linkplain Ballot#lifted lifted} ballot, and say who cast the takeover
 * @param askers from a leader: the callers with a credential that the round serves
 */
public record Prepare(
        long cell,
        long knownSlot,
        Ballot ballot,
        long lastEpoch,
        @Nullable String claimant,
        @Nullable CellState carried,
        boolean recordOnly,
        List<Asker> askers)
        implements Writable {
    public Prepare(
            long cell,
            long knownSlot,
            Ballot ballot,
            long lastEpoch,
            @Nullable String claimant,
            @Nullable CellState carried,
            boolean recordOnly) {
        this(cell, knownSlot, ballot, lastEpoch, claimant, carried, recordOnly, List.of());
    }

    public Prepare(
            long cell,
            long knownSlot,
            Ballot ballot,
            long lastEpoch,
            @Nullable String claimant,
            @Nullable CellState carried) {
        this(cell, knownSlot, ballot, lastEpoch, claimant, carried, false);
    }

    public static Prepare read(WireReader in) {
        var prepare = new Prepare(
                in.int64(),
                in.varint() - 1,
                Ballot.read(in),
                in.varint(),
                in.optional(WireReader::text),
                in.optional(CellState::read),
                in.hasMore() && in.bool(),
                Asker.readTrailing(in));
        WireReader.require(!prepare.ballot.isAnchors(), "the anchor's ballot has no first phase");
        return prepare;
    }

    public Prepare naming(List<Asker> named) {
        return named.isEmpty()
                ? this
                : new Prepare(cell, knownSlot, ballot, lastEpoch, claimant, carried, recordOnly, named);
    }

    /** The same question with all that could change a member left out. */
    public Prepare asRead() {
        return new Prepare(cell, knownSlot, Ballot.NONE, lastEpoch, null, null, recordOnly);
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell).varint(knownSlot + 1).value(ballot).varint(lastEpoch);
        out.optional(claimant, WireWriter::text).optional(carried);
        if (!askers.isEmpty()) {
            out.bool(recordOnly).list(askers);
        } else if (recordOnly) {
            out.bool(true);
        }
    }
}
