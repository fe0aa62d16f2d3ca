package dev.tidepool.inspect;

import dev.tidepool.access.RecentLines;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.ServerTrouble;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.topology.Names;
import java.util.function.Predicate;

/** What a supervisor reports while a copy that has restarted waits for its peer. No record shows that. */
public final class AwaitedServers {
    private AwaitedServers() {}

    /** Keeps the reports that one node is sent, of servers that it knows. */
    public static RecentLines listen(Dispatcher dispatcher, Scheduler scheduler, Predicate<String> known) {
        var heard = new RecentLines(scheduler);
        dispatcher.serve(ServerTrouble.AWAITED, (awaited, responder) -> {
            if (known.test(awaited.server())) {
                heard.put(Names.hash(awaited.server()), awaited.server());
            }
            responder.answer(Nothing.NOTHING);
        });
        return heard;
    }
}
