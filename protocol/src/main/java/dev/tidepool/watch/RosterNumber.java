package dev.tidepool.watch;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** The protocol level in a member's roster. Only watchers of 0.8.0 ask for it. */
record RosterNumber(long value) implements Writable {
    static final Method<Nothing, RosterNumber> LEVEL = new Method<>(
                    MethodCode.WATCH_LEVEL, Nothing::read, in -> new RosterNumber(in.varint()))
            .openTo(Role.READER);

    @Override
    public void write(WireWriter out) {
        out.varint(value);
    }
}
