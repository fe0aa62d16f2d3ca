package dev.tidepool.consensus;

import dev.tidepool.cell.Batch;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import org.jspecify.annotations.Nullable;

/** A value and the ballot that carries it. */
public record Vote(Ballot ballot, Batch value) implements Writable {
    public static final Vote TAKEOVER = new Vote(Ballot.TAKEOVER, Batch.TAKEOVER);

    public static Vote read(WireReader in) {
        return new Vote(Ballot.read(in), Batch.read(in));
    }

    /** The one with the higher ballot, or null if both are. */
    public static @Nullable Vote higher(@Nullable Vote one, @Nullable Vote other) {
        return one == null || (other != null && other.ballot.outranks(one.ballot)) ? other : one;
    }

    @Override
    public void write(WireWriter out) {
        ballot.write(out);
        value.write(out);
    }
}
