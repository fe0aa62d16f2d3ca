package dev.tidepool.roster;

import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.RosterMethods.ServerReply;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.function.Consumer;

/** A node's side of {@link ServerSearch}: it answers others, and asks them about servers that its own copy lacks. */
public final class ServerLookUp {
    /** The first nodes that a change is sent to. A search adds the later ones from its own list. */
    private static final int HOLDERS = 2 * Upload.COPIES - 1;

    private static final long TIMEOUT_NS = Scheduler.SECOND;

    private final Roster roster;
    private final List<Integer> seeds;
    private final Rpc rpc;

    ServerLookUp(Roster roster, List<Integer> seeds, Rpc rpc, Dispatcher dispatcher) {
        this.roster = roster;
        this.seeds = seeds;
        this.rpc = rpc;
        dispatcher.serve(RosterMethods.FIND_SERVER, (server, responder) -> responder.answer(reply(server.name())));
        dispatcher.serve(RosterMethods.DENY_SERVER, (server, responder) -> responder.answer(denial(server.name())));
    }

    /**
     * Brings each of the servers that others are found to have into this copy. {@code sure} hears false if too few nodes
     * answered to tell of one, and runs at once if the copy has all.
     */
    public void learn(List<String> servers, Consumer<Boolean> sure) {
        List<String> missing = roster.view().missingServers(servers);
        if (missing.isEmpty()) {
            sure.accept(true);
            return;
        }
        new ServerSearch(rpc, missing.get(0), this::holders, roster.view()::nodes, node -> {}, finding -> {
                    Entry entry = finding.entry();
                    roster.view().ledger.merge(entry == null ? List.of() : List.of(entry));
                    boolean told = entry != null || finding.absent();
                    learn(missing.subList(1, missing.size()), rest -> sure.accept(told && rest));
                })
                .start(TIMEOUT_NS);
    }

    private ServerReply reply(String server) {
        RosterView view = roster.view();
        return view.takesCopies(server)
                ? new ServerReply(view.ledger.get(Kind.SERVER.key(server)), List.of())
                : new ServerReply(null, roster.ready() ? holders() : List.of());
    }

    private ServerReply denial(String server) {
        RosterView view = roster.view();
        if (view.takesCopies(server) || !roster.ready()) {
            return reply(server);
        }
        Entry barred = view.server(server) == null ? null : view.ledger.get(Kind.SERVER.key(server));
        return new ServerReply(barred, Keepers.of(view.nodes()));
    }

    private List<Integer> holders() {
        RosterView view = roster.view();
        return Upload.order(seeds, view.nodes()).stream()
                .filter(node -> view.node(node) != null && view.role(node) != NodeRole.REMOVED)
                .limit(HOLDERS)
                .toList();
    }
}
