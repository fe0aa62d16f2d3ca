package dev.tidepool.roster;

import dev.tidepool.env.Role;
import dev.tidepool.roster.ServerStanding.Query;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** What a storage server reports for {@code status}, as no record shows it. */
public final class ServerTrouble {
    public static final Method<Nothing, Nothing> FAILED_DISK =
            new Method<>(MethodCode.INSPECT_FAILED_DISK, Nothing::read, Nothing::read).openTo(Role.SERVER);
    public static final Method<Query, Nothing> AWAITED = new Method<Query, Nothing>(
                    MethodCode.INSPECT_AWAITED_SERVER, in -> new Query(in.text()), Nothing::read)
            .openTo(Role.SERVER);
    public static final Method<Pace, Nothing> PACE = new Method<Pace, Nothing>(
                    MethodCode.INSPECT_SLOW_SERVER, in -> new Pace(in.text(), in.varint(), in.varint()), Nothing::read)
            .openTo(Role.SERVER);

    /** How far a server's copyings are. With none, it names a server that slows writes. */
    public record Pace(String server, long copyings, long leftBytes) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(server).varint(copyings).varint(leftBytes);
        }
    }

    private ServerTrouble() {}
}
