package dev.tidepool.inspect;

import dev.tidepool.access.Access;
import dev.tidepool.access.RecentLines;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.topology.Names;
import dev.tidepool.volumes.Rollback;
import java.util.List;

/** What clients report when the cluster shows them a record that is older than one they have seen. */
public final class Rollbacks {
    private Rollbacks() {}

    /** Keeps the reports that one node is sent. */
    public static RecentLines listen(Dispatcher dispatcher, Scheduler scheduler, Access access) {
        var heard = new RecentLines(scheduler);
        dispatcher.serve(Rollback.METHOD, (rollback, responder) -> {
            if (!responder.admits(List.of(rollback.volume()))) {
                return;
            }
            String client = access.nameOf(responder.claims(), responder.clientHost());
            heard.put(Names.hash(client), client + " " + rollback.sentence());
            responder.answer(Nothing.NOTHING);
        });
        return heard;
    }
}
