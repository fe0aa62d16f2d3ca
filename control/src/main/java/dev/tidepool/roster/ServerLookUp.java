package dev.tidepool.roster;

import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.RosterMethods.ServerReply;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import java.util.List;

/** A node's side of {@link ServerSearch}: it answers others, and asks them about servers that its own copy lacks. */
public final class ServerLookUp {
    /** The first nodes that a change is sent to. */
    private static final int HOLDERS = 2 * Upload.COPIES - 1;

    private final Roster roster;
    private final List<Integer> seeds;
    private final Rpc rpc;

    ServerLookUp(Roster roster, List<Integer> seeds, Rpc rpc, Dispatcher dispatcher) {
        this.roster = roster;
        this.seeds = seeds;
        this.rpc = rpc;
        dispatcher.serve(ServerAddress.METHOD, (query, responder) -> {
            if (roster.ready()) {
                responder.answer(ServerAddress.of(query, roster.view(), rpc.random()));
            }
        });
        dispatcher.serve(RosterMethods.FIND_SERVER, (server, responder) -> {
            RosterView view = roster.view();
            if (view.hasHeardOf(server.name())) {
                responder.answer(new ServerReply(view.ledger.get(Kind.SERVER.key(server.name())), List.of()));
            } else if (roster.ready()) {
                responder.answer(new ServerReply(null, holders()));
            }
        });
    }

    /** Brings each of the servers that others are found to have into this copy. {@code done} runs at once if it has all. */
    public void learn(List<String> servers, Runnable done) {
        List<String> missing = roster.view().missingServers(servers);
        if (missing.isEmpty()) {
            done.run();
            return;
        }
        new ServerSearch(rpc, missing.get(0), this::holders, roster.view()::nodes, node -> {}, finding -> {
                    Entry entry = finding.entry();
                    roster.view().ledger.merge(entry == null ? List.of() : List.of(entry));
                    learn(missing.subList(1, missing.size()), done);
                })
                .start(Timeouts.SHORT_NS);
    }

    private List<Integer> holders() {
        RosterView view = roster.view();
        return Upload.order(seeds, view.nodes()).stream()
                .filter(view::isMember)
                .limit(HOLDERS)
                .toList();
    }
}
