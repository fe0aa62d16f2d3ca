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
    public static final Method<Query, Nothing> AWAITED = naming(MethodCode.INSPECT_AWAITED_SERVER);
    public static final Method<Query, Nothing> SLOW = naming(MethodCode.INSPECT_SLOW_SERVER);

    private ServerTrouble() {}

    private static Method<Query, Nothing> naming(MethodCode code) {
        return new Method<Query, Nothing>(code, in -> new Query(in.text()), Nothing::read).openTo(Role.SERVER);
    }
}
