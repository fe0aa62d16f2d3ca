package dev.tidepool.roster;

import dev.tidepool.env.Role;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** Whether a storage server may be granted anything, by one node's roster. The order is sent. */
public enum ServerStanding implements Writable {
    ADMITTED,
    BARRED,
    /** It was never added, or it has been removed. */
    UNKNOWN;

    private static final List<ServerStanding> ALL = List.of(values());

    public static final Method<Query, ServerStanding> METHOD = new Method<Query, ServerStanding>(
                    MethodCode.INVENTORY_STANDING, in -> new Query(in.text()), in -> in.oneOf(ALL))
            .openTo(Role.READER)
            .withAnyPrefix();

    /** The server that is asked about. */
    public record Query(String server) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(server);
        }
    }

    public static ServerStanding of(String server, RosterView roster) {
        if (roster.server(server) == null) {
            return UNKNOWN;
        }
        return roster.barred(server) ? BARRED : ADMITTED;
    }

    @Override
    public void write(WireWriter out) {
        out.varint(ALL.indexOf(this));
    }
}
