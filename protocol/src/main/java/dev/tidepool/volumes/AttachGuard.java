package dev.tidepool.volumes;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Outcome;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Refuses an attach whose secondary is known not to exist, as it would drop the real one. The cell's own members are
 * asked first, so an attach needs nobody that it did not need anyway. If they cannot say, it goes ahead.
 */
final class AttachGuard {
    /** A server that was found is not asked about again for this long, after which it may be barred or removed. */
    private static final long REMEMBERED_NS = 5 * Scheduler.SECOND;

    private static final long EXPLAIN_NS = Scheduler.SECOND / 2;
    private static final int MAX_REMEMBERED = 1_024;

    private final Rpc rpc;
    private final Contacts contacts;
    private final RouteCache routes;
    private final Runner runner;
    private final Set<String> found = new LinkedHashSet<>();
    private long foundSinceNs;

    /** Runs a request that needs no further check. */
    interface Runner {
        void run(String name, Request request, Consumer<Outcome> done);
    }

    AttachGuard(Rpc rpc, Contacts contacts, RouteCache routes, Runner runner) {
        this.rpc = rpc;
        this.contacts = contacts;
        this.routes = routes;
        this.runner = runner;
    }

    void submit(String name, Request request, Action.Attach attach, Consumer<Outcome> done) {
        long deadlineNs = rpc.scheduler().nowNs() + request.timeoutNs();
        run(name, request, attach, deadlineNs, outcome -> {
            if (outcome instanceof Outcome.Answered answered
                    && answered.result().verdict().refusesServer()) {
                explain(answered, attach.secondary(), deadlineNs, done);
            } else {
                done.accept(outcome);
            }
        });
    }

    /** Neither a veto nor a look-up tells a barred secondary from an unknown one. */
    private void explain(Outcome.Answered refusal, String secondary, long deadlineNs, Consumer<Outcome> done) {
        rpc.ask(
                refusal.state().membership().nodes(),
                ServerStanding.METHOD,
                Priority.CLIENT,
                new ServerStanding.Query(secondary),
                Math.min(EXPLAIN_NS, leftNs(deadlineNs)),
                standing -> done.accept(
                        standing == null || standing == ServerStanding.ADMITTED
                                ? refusal
                                : refusal.refusedAs(
                                        standing == ServerStanding.BARRED ? Verdict.BARRED : Verdict.NO_SUCH_SERVER)));
    }

    private void run(String name, Request request, Action.Attach attach, long deadlineNs, Consumer<Outcome> done) {
        String server = attach.secondary();
        if (rpc.scheduler().nowNs() - foundSinceNs > REMEMBERED_NS) {
            found.clear();
        }
        if (contacts.hasServer(server) || found.contains(server) || attach.namesStandIn()) {
            runner.run(name, request, done);
            return;
        }
        lookUpFirst(Names.check("volume", name), request, attach, deadlineNs, done);
    }

    private void lookUpFirst(
            String name, Request request, Action.Attach attach, long deadlineNs, Consumer<Outcome> done) {
        String server = attach.secondary();
        Runnable goAhead = () ->
                runner.run(name, new Request(attach, request.priority(), leftNs(deadlineNs), request.key()), done);
        Consumer<ServerSearch.Finding> decide = finding -> {
            if (finding.entry() != null) {
                remember(server);
            }
            if (finding.absent()) {
                var read = new Request(Transaction.READ, request.priority(), leftNs(deadlineNs));
                runner.run(name, read, outcome -> refuse(attach, outcome, goAhead, done));
            } else {
                goAhead.run();
            }
        };
        new ServerSearch(rpc, server, () -> toAsk(name), contacts::met, decide).start(leftNs(deadlineNs));
    }

    /** A refusal carries the current record. Past its epoch an attach is harmless, and may be a retry with a receipt. */
    private static void refuse(Action.Attach attach, Outcome read, Runnable goAhead, Consumer<Outcome> done) {
        if (!(read instanceof Outcome.Answered answered)) {
            done.accept(read);
        } else if (answered.result().record().epoch() > attach.epoch()) {
            goAhead.run();
        } else {
            done.accept(answered.refusedAs(Verdict.NO_SUCH_SERVER));
        }
    }

    private List<Integer> toAsk(String name) {
        Route route = routes.get(name);
        var nodes = new ArrayList<Integer>(
                route == null ? List.of() : route.location().nodes());
        Collections.rotate(nodes, rpc.random().nextInt());
        nodes.addAll(contacts.toAsk(Shards.keyOf(name), rpc.random()));
        return nodes;
    }

    private void remember(String server) {
        foundSinceNs = found.isEmpty() ? rpc.scheduler().nowNs() : foundSinceNs;
        if (found.add(server) && found.size() > MAX_REMEMBERED) {
            found.remove(found.iterator().next());
        }
    }

    private long leftNs(long deadlineNs) {
        return Math.max(0, deadlineNs - rpc.scheduler().nowNs());
    }
}
