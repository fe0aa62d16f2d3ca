package dev.tidepool.roster;

import dev.tidepool.env.Role;
import dev.tidepool.roster.ServerStanding.Query;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;

/** What a storage server reports for {@code status}, as no record shows it. */
public final class ServerTrouble {
    public static final Method<Nothing, Nothing> FAILED_DISK =
            new Method<>(MethodCode.INSPECT_FAILED_DISK, Nothing::read, Nothing::read).openTo(Role.SERVER);
    public static final Method<Query, Nothing> AWAITED = new Method<Query, Nothing>(
                    MethodCode.INSPECT_AWAITED_SERVER, in -> new Query(in.text()), Nothing::read)
            .openTo(Role.SERVER);

    private ServerTrouble() {}
}
