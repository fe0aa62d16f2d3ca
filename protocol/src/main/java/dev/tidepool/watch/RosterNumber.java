package dev.tidepool.watch;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** A number from a member's roster, as a watcher may have no roster of its own. */
record RosterNumber(long value) implements Writable {
    static final Method<Nothing, RosterNumber> LEVEL = method(MethodCode.WATCH_LEVEL);

    /** Only watchers of level 4 ask for it. Without it they would miss more deletions. */
    static final Method<Nothing, RosterNumber> ERA = method(MethodCode.WATCH_ERA);

    private static Method<Nothing, RosterNumber> method(MethodCode code) {
        return new Method<>(code, Nothing::read, in -> new RosterNumber(in.varint())).openTo(Role.READER);
    }

    @Override
    public void write(WireWriter out) {
        out.varint(value);
    }
}
