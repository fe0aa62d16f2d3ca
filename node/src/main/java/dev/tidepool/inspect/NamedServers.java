package dev.tidepool.inspect;

import dev.tidepool.access.RecentLines;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.ServerStanding.Query;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.topology.Names;
import java.util.function.Predicate;

/** The servers that supervisors name as awaited, or as slow. No record shows that. */
public final class NamedServers {
    private NamedServers() {}

    /** Keeps the reports that one node is sent, of servers that it knows. */
    public static RecentLines listen(
            Method<Query, Nothing> report, Dispatcher dispatcher, Scheduler scheduler, Predicate<String> known) {
        var heard = new RecentLines(scheduler);
        dispatcher.serve(report, (named, responder) -> {
            if (known.test(named.server())) {
                heard.put(Names.hash(named.server()), named.server());
            }
            responder.answer(Nothing.NOTHING);
        });
        return heard;
    }
}
