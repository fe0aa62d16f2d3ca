package dev.tidepool.witness;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * A point that a node's log has synced.
 *
 * @param history random, and shared by every copy of the log until one of them is found to be old
 * @param branch random for each process, which tells the ticks of a restored log from those that it lost
 */
record Tick(long history, long branch, long counter) implements Writable {
    static Tick read(WireReader in) {
        return new Tick(in.int64(), in.int64(), in.varint());
    }

    boolean isInBranchOf(Tick other) {
        return history == other.history && branch == other.branch;
    }

    @Override
    public void write(WireWriter out) {
        out.int64(history).int64(branch).varint(counter);
    }
}
