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
import dev.tidepool.topology.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets an attach go ahead only if some node knows its secondary, as a mistyped one would drop the real one. The cell's
 * own members are asked first, so an attach needs nobody else unless its server is news to them all.
 */
final class AttachGuard {
    private static final long EXPLAIN_NS = Scheduler.SECOND / 2;
    private static final long ASK_AGAIN_NS = Scheduler.SECOND / 4;

    private final Rpc rpc;
    private final Contacts contacts;
    private final RouteCache routes;
    private boolean admitsStandIns;

    AttachGuard(Rpc rpc, Contacts contacts, RouteCache routes) {
        this.rpc = rpc;
        this.contacts = contacts;
        this.routes = routes;
    }

    void admitStandIns() {
        admitsStandIns = true;
    }

    /**
     * Gives the request as it is to be run, perhaps within this call. If no node can say, {@code unsent} hears a retry
     * hint or 0.
     */
    void check(String name, Request request, Action.Attach attach, Consumer<Request> checked, LongConsumer unsent) {
        String server = attach.secondary();
        if (contacts.hasServer(server) || (admitsStandIns && attach.namesStandIn())) {
            checked.accept(request);
        } else if (Names.isStandIn(server)) {
            checked.accept(request.refusedAs(Verdict.NO_SUCH_SERVER));
        } else {
            search(
                    name,
                    server,
                    rpc.scheduler().nowNs() + request.timeoutNs(),
                    why -> checked.accept(why == Verdict.OK ? request : request.refusedAs(why)),
                    unsent);
        }
    }

    private void search(String name, String server, long deadlineNs, Consumer<Verdict> found, LongConsumer unsent) {
        Consumer<ServerSearch.Finding> decide = finding -> {
            if (finding.entry() != null) {
                found.accept(Verdict.OK);
            } else if (finding.retryAfterNs() > 0) {
                unsent.accept(finding.retryAfterNs());
            } else {
                askStanding(name, server, deadlineNs, told -> {
                    // A node that has heard from no other since its start gives no standing.
                    ServerStanding standing = told == null && finding.absent() ? finding.why() : told;
                    if (finding.absent() && standing != null && standing != ServerStanding.ADMITTED) {
                        found.accept(standing == ServerStanding.BARRED ? Verdict.BARRED : Verdict.NO_SUCH_SERVER);
                    } else if (standing != null && standing != ServerStanding.UNKNOWN) {
                        found.accept(Verdict.OK); // It exists, and members veto it if it is barred.
                    } else if (leftNs(deadlineNs) > ASK_AGAIN_NS) {
                        // It may be mistyped, or have been added beyond a cut.
                        rpc.scheduler().after(ASK_AGAIN_NS, () -> search(name, server, deadlineNs, found, unsent));
                    } else {
                        unsent.accept(0);
                    }
                });
            }
        };
        new ServerSearch(rpc, server, () -> toAsk(name), contacts::knownNodes, contacts::met, decide)
                .start(leftNs(deadlineNs));
    }

    /** A search does not tell a barred server from an unknown one. */
    private void askStanding(String name, String server, long deadlineNs, Consumer<@Nullable ServerStanding> done) {
        List<Integer> nodes = toAsk(name);
        if (nodes.isEmpty()) {
            done.accept(null); // The party has yet to learn of any node.
            return;
        }
        rpc.ask(
                nodes,
                ServerStanding.METHOD,
                Priority.CLIENT,
                new ServerStanding.Query(server),
                Math.min(EXPLAIN_NS, leftNs(deadlineNs) / 2),
                done);
    }

    private long leftNs(long deadlineNs) {
        return Math.max(0, deadlineNs - rpc.scheduler().nowNs());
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
