package dev.tidepool.rpc;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** The body of a request or reply that has nothing to say. */
public enum Nothing implements Writable {
    NOTHING;

    public static Nothing read(WireReader unused) {
        return NOTHING;
    }

    @Override
    public void write(WireWriter out) {}
}
