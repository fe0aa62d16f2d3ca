package dev.tidepool.inspect;

import dev.tidepool.access.Access;
import dev.tidepool.access.RecentLines;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.ServerTrouble;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.topology.Names;

/** What a supervisor reports while its server's disk fails or hangs. Its volumes fail over, so no record shows that. */
public final class FailedDisks {
    private FailedDisks() {}

    /** Keeps the reports that one node is sent. */
    public static RecentLines listen(Dispatcher dispatcher, Scheduler scheduler, Access access) {
        var heard = new RecentLines(scheduler);
        dispatcher.serve(ServerTrouble.FAILED_DISK, (nothing, responder) -> {
            String server = access.nameOf(responder.claims(), responder.clientHost());
            heard.put(Names.hash(server), server);
            responder.answer(Nothing.NOTHING);
        });
        return heard;
    }
}
