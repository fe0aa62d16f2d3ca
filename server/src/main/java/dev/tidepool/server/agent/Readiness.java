package dev.tidepool.server.agent;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Transaction;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.NodeDirectory;
import dev.tidepool.roster.ServerStanding;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.api.VolumeApi;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the server could fail over, when somebody asks. It reads one of the server's volumes, which takes
 * the same credential, paths and quorum as a promote, and then asks whether the server is barred. Only on the client's loop.
 */
final class Readiness {

    /** A promote would look for a silent cell in the catalog. A read does so only when its patience is over. */
    private static final long DOUBT_NS = Timeouts.SHORT_NS / 4;

    /** All who ask within this long of a finding get the same one. */
    private static final long SHARED_NS = Scheduler.SECOND;

    /** One cell in trouble says little about the server. */
    private static final int CELLS_TRIED = 2;

    /** The askers that have hung up are among them. */
    private static final int MAX_WAITING = 256;

    private final String server;
    private final boolean isServer;
    private final Rpc rpc;
    private final Volumes held;

    /** Its own, so that no promote ever waits behind one of these reads. */
    private final Volumes probes;

    private final NodeDirectory directory;
    private final List<Consumer<Optional<Obstacle>>> waiting = new ArrayList<>();
    private Optional<Obstacle> obstacle = Optional.empty();
    private boolean fresh;
    private int turn;

    /** What would stop a promote. The reason is for programs. */
    record Obstacle(String reason, String message) {
        static Obstacle of(Outcome.Reason why) {
            return new Obstacle(why.name().toLowerCase(Locale.ROOT), VolumeApi.messageFor(why));
        }
    }

    Readiness(Caller caller, ClientInternals client) {
        server = caller.name();
        isServer = caller.isServer(server);
        rpc = client.rpc();
        held = client.volumes();
        directory = client.loop().directory();
        probes = new Volumes(rpc, Contacts.of(directory, null), CELLS_TRIED);
        probes.guardWith(client.guard());
    }

    /** {@code done} hears what would stop a promote, if anything. */
    void check(Consumer<Optional<Obstacle>> done) {
        if (fresh) {
            done.accept(obstacle);
        } else if (waiting.size() < MAX_WAITING && waiting.add(done) && waiting.size() == 1) {
            read(CELLS_TRIED);
        }
    }

    /** With no volume held, the catalog is asked for any name. The server's own spreads a fleet over the shards. */
    private void read(int triesLeft) {
        List<Route> routes = held.export();
        Claims own = rpc.claims();
        String name = own != null && own.isBound() ? own.prefix() : server;
        if (!routes.isEmpty()) {
            Route route = routes.get(Math.floorMod(turn++, routes.size()));
            name = route.name();
            // With no state of its own, the read shows the members' record, and so any rollback.
            Route probed = probes.route(name);
            probes.forget();
            probes.adopt(name, route.location());
            if (probed != null) {
                probes.adopt(name, probed.location());
            }
        }
        String asked = name;
        Scheduler.Timer doubt = rpc.scheduler().after(DOUBT_NS, () -> {
            probes.relocate(asked);
            held.relocate(asked);
        });
        probes.submit(asked, Request.of(Transaction.READ, Timeouts.SHORT_NS), outcome -> {
            doubt.cancel();
            Optional<Outcome.Reason> found = obstacleIn(outcome);
            if (found.equals(Optional.of(Outcome.Reason.NO_MAJORITY)) && triesLeft > 1) {
                read(triesLeft - 1);
            } else if (found.isPresent()) {
                report(found.map(Obstacle::of));
            } else {
                askStanding(probes.route(asked));
            }
        });
    }

    /** It asks the members that have just answered, if it can. Silence leaves the server ready, as the read was answered. */
    private void askStanding(@Nullable Route read) {
        var nodes = new ArrayList<>(read != null ? read.location().nodes() : directory.nodeIds());
        Collections.shuffle(nodes);
        if (nodes.isEmpty() || !isServer) {
            report(Optional.empty());
            return;
        }
        rpc.ask(
                nodes,
                ServerStanding.METHOD,
                Priority.CLIENT,
                new ServerStanding.Query(server),
                Timeouts.SHORT_NS,
                standing -> report(Optional.ofNullable(standing).flatMap(this::obstacleIn)));
    }

    private Optional<Obstacle> obstacleIn(ServerStanding standing) {
        return switch (standing) {
            case ADMITTED -> Optional.empty();
            case BARRED ->
                Optional.of(
                        new Obstacle("barred", server + " is barred, and is granted nothing until `tidepool unbar`"));
            case UNKNOWN ->
                Optional.of(new Obstacle("no_such_server", "the cluster has no storage server named " + server));
        };
    }

    /** Nodes that turn a read away for their load still serve promotes. */
    private static Optional<Outcome.Reason> obstacleIn(Outcome outcome) {
        return Optional.ofNullable(outcome.reason())
                .filter(why -> why != Outcome.Reason.GONE && why != Outcome.Reason.OVERLOADED);
    }

    private void report(Optional<Obstacle> found) {
        obstacle = found;
        fresh = true;
        rpc.scheduler().after(SHARED_NS, () -> fresh = false);
        waiting.forEach(done -> done.accept(found));
        waiting.clear();
    }
}
