package dev.tidepool.inspect;

import dev.tidepool.access.RecentLines;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.ServerStanding.Query;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.topology.Names;
import java.util.function.Predicate;

/** What a supervisor reports while a copy that has restarted waits for its peer. No record shows that. */
public final class AwaitedServers {
    public static final Method<Query, Nothing> METHOD = new Method<Query, Nothing>(
                    MethodCode.INSPECT_AWAITED_SERVER, in -> new Query(in.text()), Nothing::read)
            .openTo(Role.SERVER);

    private AwaitedServers() {}

    /** Keeps the reports that one node is sent, of servers that it knows. */
    public static RecentLines listen(Dispatcher dispatcher, Scheduler scheduler, Predicate<String> known) {
        var heard = new RecentLines(scheduler);
        dispatcher.serve(METHOD, (awaited, responder) -> {
            if (known.test(awaited.server())) {
                heard.put(Names.hash(awaited.server()), awaited.server());
            }
            responder.answer(Nothing.NOTHING);
        });
        return heard;
    }
}
