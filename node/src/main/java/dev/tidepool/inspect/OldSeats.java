package dev.tidepool.inspect;

import dev.tidepool.consensus.Standing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** The seats that a node still holds from one earlier incarnation, and how far they can be trusted. */
public record OldSeats(int incarnation, Standing standing, long count) implements Writable {
    static OldSeats read(WireReader in) {
        return new OldSeats(in.int32(), in.oneOf(Standing.ALL), in.varint());
    }

    @Override
    public void write(WireWriter out) {
        out.int32(incarnation).varint(Standing.ALL.indexOf(standing)).varint(count);
    }
}
