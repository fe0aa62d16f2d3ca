package dev.tidepool.server.drill;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Founder;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.health.HealthSettings;
import dev.tidepool.node.Node;
import dev.tidepool.repair.RepairSettings;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.server.EventLog;
import dev.tidepool.store.Store;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.volumes.WaitReporter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Takes whole nodes through the loss of a rack and of a node. The first run of that code loads classes and links
 * lambdas for tens of milliseconds, which would otherwise stop all members of a cell at once, in the middle of a storm.
 */
final class Drill {
    private static final int ZONES = 3;
    private static final int RACKS = 6;
    private static final int NODES = 2 * RACKS;
    private static final int VOLUMES = 2 * RACKS;
    private static final int CLIENT = 0;

    private final Sandbox sandbox = new Sandbox();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<NodeInfo> infos = IntStream.range(0, NODES)
            .mapToObj(n -> new NodeInfo("drill-" + n, siteOf(n % RACKS), "machine-" + n, "127.0.0.1:" + (n + 1)))
            .toList();
    private final List<Integer> ids = infos.stream().map(NodeInfo::id).toList();
    private final List<Node> nodes = new ArrayList<>();
    private final Rpc client = new Rpc(sandbox.connect(CLIENT), sandbox, random.split());
    private int answered;

    /** What the make-believe cluster got done. */
    record Score(int promotesAnswered, long seatsSwapped) {}

    private Drill() {}

    /** Takes under a second of the calling thread. A failure is only logged, as cold code is as right as warm code. */
    static void run() {
        try {
            var unused = play();
        } catch (RuntimeException failure) {
            LoggerFactory.getLogger(Drill.class).warn("The drill failed, so the first storm will be slower", failure);
        }
    }

    static Score play() {
        var drill = new Drill();
        drill.infos.forEach(drill::start);
        Volumes volumes = drill.foundAndFill();
        drill.loseRack(volumes);
        drill.loseNode();
        return new Score(
                drill.answered,
                drill.nodes.stream()
                        .mapToLong(node -> node.repair().census().swapped())
                        .sum());
    }

    private void start(NodeInfo info) {
        Store store = Nowhere.store(info.id(), sandbox, random.split());
        var config = new Node.Config(info, ids, HealthSettings.DEFAULT, () -> false, RepairSettings.DEFAULT, false);
        var node = new Node(config, sandbox, sandbox.connect(info.id()), store, random.split());
        EventLog.follow(node, store, NOPLogger.NOP_LOGGER);
        nodes.add(node);
    }

    private Volumes foundAndFill() {
        var servers = new HashMap<String, Site>();
        IntStream.range(0, RACKS).forEach(rack -> servers.put(serverIn(rack), siteOf(rack)));
        var founder = new Founder(client, ids, node -> {});
        founder.found(infos, servers, 1, problem -> {});
        sandbox.runFor(2 * SECOND);
        List<NewVolume> wanted = IntStream.range(0, VOLUMES)
                .mapToObj(v -> new NewVolume("volume-" + v, serverIn(v), serverIn(v + ZONES)))
                .toList();
        new Creator(client, founder.roster()).createAll(wanted, Creator.Share.ALL, (position, made) -> {}, () -> {});
        sandbox.runFor(SECOND);
        var volumes = new Volumes(client, new ShardMap(founder.roster(), null));
        volumes.onFailover(new WaitReporter(client, () -> ids));
        return volumes;
    }

    private void loseRack(Volumes volumes) {
        sandbox.cutOff.addAll(List.of(ids.get(0), ids.get(RACKS)));
        for (int v = 0; v < VOLUMES; v++) {
            volumes.submit("volume-" + v, Request.of(new Action.Promote(serverIn(v), 1), 2 * SECOND), outcome -> {
                answered += outcome instanceof Outcome.Answered ? 1 : 0;
            });
        }
        sandbox.runFor(5 * SECOND);
        sandbox.cutOff.clear();
        sandbox.runFor(2 * SECOND);
    }

    private void loseNode() {
        sandbox.cutOff.add(ids.get(1));
        sandbox.runFor(5 * SECOND);
    }

    private static Site siteOf(int rack) {
        return new Site("zone-" + rack % ZONES, "rack-" + rack);
    }

    private static String serverIn(int rack) {
        return "server-" + rack % RACKS;
    }
}
