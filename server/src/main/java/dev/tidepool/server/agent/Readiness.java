package dev.tidepool.server.agent;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Transaction;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.ProtocolMode;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds out whether the server could fail over, by reading one of its volumes when somebody asks. That takes the same
 * credential, paths and quorum as a promote, and costs the nodes nothing while nobody asks. Only on the client's loop.
 */
final class Readiness {
    private static final long PATIENCE_NS = Scheduler.SECOND;

    /** All who ask within this long of a finding get the same one. */
    private static final long SHARED_NS = Scheduler.SECOND;

    /** One cell in trouble says little about the server. */
    private static final int CELLS_TRIED = 2;

    /** The askers that have hung up are among them. */
    private static final int MAX_WAITING = 256;

    private final String server;
    private final Rpc rpc;
    private final Volumes held;

    /** Its own, so that no promote ever waits behind one of these reads. */
    private final Volumes probes;

    private final List<Consumer<Optional<Outcome.Reason>>> waiting = new ArrayList<>();
    private Optional<Outcome.Reason> obstacle = Optional.empty();
    private boolean fresh;
    private int turn;

    Readiness(String server, TidepoolClient.Internals client) {
        this.server = server;
        rpc = client.rpc();
        held = client.volumes();
        probes = new Volumes(
                rpc, Contacts.of(client.loop().directory(), null), ProtocolMode.LIGHT_PROMISES, CELLS_TRIED);
    }

    /** {@code done} hears what would stop a promote, if anything. */
    void check(Consumer<Optional<Outcome.Reason>> done) {
        if (fresh) {
            done.accept(obstacle);
        } else if (waiting.size() < MAX_WAITING && waiting.add(done) && waiting.size() == 1) {
            read(CELLS_TRIED);
        }
    }

    /** With no volume held, the catalog is asked for any name. The server's own spreads a fleet over the shards. */
    private void read(int triesLeft) {
        List<Route> routes = held.export();
        String name = server;
        if (!routes.isEmpty()) {
            Route route = routes.get(Math.floorMod(turn++, routes.size()));
            name = route.name();
            probes.adopt(name, route.location());
        }
        probes.submit(name, Request.of(Transaction.READ, PATIENCE_NS), outcome -> {
            Optional<Outcome.Reason> found = obstacleIn(outcome);
            if (found.equals(Optional.of(Outcome.Reason.NO_MAJORITY)) && triesLeft > 1) {
                read(triesLeft - 1);
            } else {
                report(found);
            }
        });
    }

    /** Nodes that turn a read away for their load still serve promotes. */
    private static Optional<Outcome.Reason> obstacleIn(Outcome outcome) {
        return Optional.ofNullable(outcome.reason())
                .filter(why -> why != Outcome.Reason.GONE && why != Outcome.Reason.OVERLOADED);
    }

    private void report(Optional<Outcome.Reason> found) {
        obstacle = found;
        fresh = true;
        rpc.scheduler().after(SHARED_NS, () -> fresh = false);
        waiting.forEach(done -> done.accept(found));
        waiting.clear();
    }
}
