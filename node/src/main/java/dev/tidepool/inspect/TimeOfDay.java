package dev.tidepool.inspect;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** A node's wall clock, by which tools on several machines agree on one time. No part of the protocol reads it. */
public record TimeOfDay(long sinceEpochUs) implements Writable {
    public static final Method<Nothing, TimeOfDay> METHOD =
            new Method<>(MethodCode.INSPECT_TIME, Nothing::read, in -> new TimeOfDay(in.int64())).openTo(Role.READER);

    @Override
    public void write(WireWriter out) {
        out.int64(sinceEpochUs);
    }
}
