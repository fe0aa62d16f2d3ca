package dev.tidepool.consensus;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * The last part of a {@link Life}, for all seats that a node holds under one incarnation. Only proofs pass it on. No
 * tally needs it, since an earlier run is dead, and all that it answered is still on the disk.
 *
 * @param boot the count of the {@link Boot} that the disk held, or 0. A run says nothing of a later boot
 */
public record Run(int node, int incarnation, long boot, long count) implements Writable {
    public static Run read(WireReader in) {
        var run = new Run(in.int32(), in.int32(), in.varint(), in.varint());
        WireReader.require(run.boot >= 0 && run.count > 0, "no node has this run");
        return run;
    }

    @Override
    public void write(WireWriter out) {
        out.int32(node).int32(incarnation).varint(boot).varint(count);
    }

    public boolean isAfter(Run other) {
        return boot != other.boot ? boot > other.boot : count > other.count;
    }
}
