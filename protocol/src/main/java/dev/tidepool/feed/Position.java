package dev.tidepool.feed;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * A place in one node's notes.
 *
 * @param run drawn at each start of the node, and never 0
 */
record Position(int run, long number) implements Writable {

    /** Before all that the node has. */
    static final Position NONE = new Position(0, 0);

    static Position read(WireReader in) {
        return new Position(in.int32(), in.varint());
    }

    @Override
    public void write(WireWriter out) {
        out.int32(run).varint(number);
    }
}
