package dev.tidepool.recovery;

import dev.tidepool.consensus.Vote;
import dev.tidepool.member.Replica;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/**
 * What one node has of one cell.
 *
 * @param replica without the seats that can never count again
 * @param vote in the slot after the replica's state
 */
record Remnant(
        int node, long cell, Replica replica, @Nullable Vote vote) implements Writable {
    static Remnant read(WireReader in) {
        return new Remnant(in.int32(), in.int64(), Replica.read(in), in.optional(Vote::read));
    }

    @Override
    public void write(WireWriter out) {
        out.int32(node).int64(cell).value(replica).optional(vote, WireWriter::value);
    }
}
