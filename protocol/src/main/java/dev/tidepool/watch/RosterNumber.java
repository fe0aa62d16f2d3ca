package dev.tidepool.watch;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** A number from a member's roster, as a watcher may have no roster of its own. */
record RosterNumber(long value) implements Writable {
    static final Method<Nothing, RosterNumber> LEVEL = method(53, "watch.level");

    /** Only watchers of level 4 ask for it. Without it they would miss more deletions. */
    static final Method<Nothing, RosterNumber> ERA = method(49, "watch.era");

    private static Method<Nothing, RosterNumber> method(int code, String name) {
        return new Method<>(code, name, Nothing::read, in -> new RosterNumber(in.varint())).openTo(Role.READER);
    }

    @Override
    public void write(WireWriter out) {
        out.varint(value);
    }
}
