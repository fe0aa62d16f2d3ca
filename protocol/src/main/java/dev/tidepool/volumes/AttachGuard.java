package dev.tidepool.volumes;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.ServerSearch;
import dev.tidepool.roster.ServerStanding;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has an attach refused if its secondary is known not to exist, as it would drop the real one. The cell's own members are
 * asked first, so an attach needs nobody that it did not need anyway. If they cannot say, it goes ahead.
 */
final class AttachGuard {
    private static final long EXPLAIN_NS = Scheduler.SECOND / 2;

    private final Rpc rpc;
    private final Contacts contacts;
    private final RouteCache routes;

    AttachGuard(Rpc rpc, Contacts contacts, RouteCache routes) {
        this.rpc = rpc;
        this.contacts = contacts;
        this.routes = routes;
    }

    /** Gives the request as it is to be run, perhaps within this call. */
    void check(String name, Request request, Action.Attach attach, Consumer<Request> checked) {
        String server = attach.secondary();
        if (contacts.hasServer(server) || attach.namesStandIn()) {
            checked.accept(request);
            return;
        }
        long deadlineNs = rpc.scheduler().nowNs() + request.timeoutNs();
        Consumer<ServerSearch.Finding> decide = finding -> {
            if (finding.absent()) {
                explain(name, server, deadlineNs, why -> checked.accept(request.refusedAs(why)));
            } else {
                checked.accept(request);
            }
        };
        new ServerSearch(rpc, server, () -> toAsk(name), contacts::met, decide).start(request.timeoutNs());
    }

    /** A search does not tell a barred server from an unknown one. */
    private void explain(String name, String server, long deadlineNs, Consumer<Verdict> why) {
        long leftNs = Math.max(0, deadlineNs - rpc.scheduler().nowNs());
        rpc.ask(
                toAsk(name),
                ServerStanding.METHOD,
                Priority.CLIENT,
                new ServerStanding.Query(server),
                Math.min(EXPLAIN_NS, leftNs / 2),
                standing -> why.accept(standing == ServerStanding.BARRED ? Verdict.BARRED : Verdict.NO_SUCH_SERVER));
    }

    private List<Integer> toAsk(String name) {
        Route route = routes.get(name);
        var nodes = new ArrayList<Integer>(
                route == null ? List.of() : route.location().nodes());
        Collections.rotate(nodes, rpc.random().nextInt());
        nodes.addAll(contacts.toAsk(Shards.keyOf(name), rpc.random()));
        return nodes;
    }
}
