package dev.tidepool.inspect;

import dev.tidepool.access.Access;
import dev.tidepool.access.RecentLines;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.ServerTrouble;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.Words;
import java.util.Map;
import java.util.function.Predicate;

/** What supervisors report, as no record shows it: failed disks, servers that are awaited or slow, and copyings. */
public final class ServerReports {
    /** It follows the server's name in the line of its copyings. */
    static final String COPIES = " is copying ";

    private ServerReports() {}

    /** Keeps the reports that one node is sent. One that names a server counts only if that is known. */
    public static Map<Fact, RecentLines> listen(
            Dispatcher dispatcher, Scheduler scheduler, Access access, Predicate<String> known) {
        var failed = new RecentLines(scheduler);
        var awaited = new RecentLines(scheduler);
        var slow = new RecentLines(scheduler);
        var copying = new RecentLines(scheduler, 12 * Scheduler.SECOND); // A supervisor reports every 5 s.
        dispatcher.serve(ServerTrouble.FAILED_DISK, (nothing, responder) -> {
            note(failed, access.nameOf(responder.claims(), responder.clientHost()), any -> true);
            responder.answer(Nothing.NOTHING);
        });
        dispatcher.serve(ServerTrouble.AWAITED, (named, responder) -> {
            note(awaited, named.server(), known);
            responder.answer(Nothing.NOTHING);
        });
        dispatcher.serve(ServerTrouble.PACE, (pace, responder) -> {
            if (pace.copyings() == 0) {
                note(slow, pace.server(), known);
            } else if (known.test(pace.server())) {
                copying.put(
                        Names.hash(pace.server()),
                        pace.server() + COPIES + Words.count(pace.copyings(), "volume") + ", with "
                                + Words.number(pace.leftBytes() >> 20) + " MiB left");
            }
            responder.answer(Nothing.NOTHING);
        });
        return Map.of(
                Fact.FAILED_DISKS,
                failed,
                Fact.AWAITED_SERVERS,
                awaited,
                Fact.SLOW_SERVERS,
                slow,
                Fact.COPYINGS,
                copying);
    }

    private static void note(RecentLines lines, String server, Predicate<String> counts) {
        if (counts.test(server)) {
            lines.put(Names.hash(server), server);
        }
    }
}
