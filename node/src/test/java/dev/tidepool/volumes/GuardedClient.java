package dev.tidepool.volumes;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A storage server's client in a simulated cluster. It holds the volume v0. */
public final class GuardedClient {
    public final List<Rollback> logged = new ArrayList<>();

    private final Pool pool;
    private final int id;
    private final @Nullable String server;
    private final RosterView roster;
    private SimHost host;
    Volumes volumes;

    /** With no server it has the cluster key. */
    public GuardedClient(Pool pool, int id, @Nullable String server) {
        this.pool = pool;
        this.id = id;
        this.server = server;
        roster = pool.at(pool.id(0)).node().roster().view();
        host = pool.network.start(id);
        volumes = connect(host);
        volumes.hold("v0");
        run(Transaction.READ);
    }

    private Volumes connect(SimHost on) {
        if (server != null) {
            on.claim(Claims.of(Role.SERVER, server, 0, Integer.MAX_VALUE));
        }
        var rpc = new Rpc(on, on, new SplittableRandom(pool.client.random().nextLong()));
        var contacts = new ShardMap(roster, null);
        var made = new Volumes(rpc, contacts);
        made.guardWith(new RecordGuard(rpc, contacts, made, roster::nodeIds, logged::add));
        return made;
    }

    /** It keeps what the locations file would. */
    public void restart() {
        Volumes before = volumes;
        host.kill();
        host = pool.network.start(id);
        volumes = connect(host);
        before.export().forEach(route -> volumes.hold(new Route(route.name(), route.location(), route.record())));
        before.exportEarlierRecords().forEach(volumes::holdEarlier);
    }

    public Outcome run(Action action) {
        return run(Request.of(action, 3 * SECOND));
    }

    Outcome run(Request request) {
        return pool.await(done -> volumes.submit("v0", request, done));
    }

    public StatusReport status() {
        Node node = pool.running.values().iterator().next().node();
        Sighting sighting = pool.await(done -> node.inspection().inspector().survey(List.of(), done));
        return StatusReport.of(null, Roll.of(node.roster().view()), sighting, List.of(), 0);
    }
}
