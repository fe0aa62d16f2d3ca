package dev.tidepool.legacy;

import dev.tidepool.consensus.Ballot;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * The {@link Prepare} that made a member vote for a takeover.
 *
 * @param slot of the vote
 * @param ballot tells one promote from another
 */
public record TakeoverClaim(long slot, Ballot ballot) implements Writable {
    /** The member cast no such vote, or no longer knows. */
    public static final TakeoverClaim UNKNOWN = new TakeoverClaim(0, Ballot.NONE);

    /** Names the epoch that the takeover was to end. */
    public record Question(long cell, long epoch) implements Writable {
        static Question read(WireReader in) {
            return new Question(in.int64(), in.varint());
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).varint(epoch);
        }
    }

    static TakeoverClaim read(WireReader in) {
        return new TakeoverClaim(in.varint(), Ballot.read(in));
    }

    @Override
    public void write(WireWriter out) {
        out.varint(slot).value(ballot);
    }
}
