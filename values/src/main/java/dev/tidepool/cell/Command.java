package dev.tidepool.cell;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * An action with the identity that makes it take effect at most once.
 *
 * @param id random, or {@link #ANONYMOUS} for an action that leaves no receipt
 * @param stamp see {@link Receipts}; fixed for as long as an earlier try might still be decided
 */
public record Command(long id, long stamp, Action action) implements Writable {
    public static final long ANONYMOUS = 0;

    static Command read(WireReader in) {
        return new Command(in.int64(), in.varint(), Action.read(in));
    }

    @Override
    public void write(WireWriter out) {
        action.write(out.int64(id).varint(stamp));
    }
}
