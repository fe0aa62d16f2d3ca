package dev.tidepool.sim.fleet;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.feed.Feed;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.sim.check.FeedJudge;
import dev.tidepool.sim.check.Tenures;
import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.World;
import dev.tidepool.topology.NodeInfo;
import java.util.List;

/** Reads the feed. It rests for long, loses answers, and restarts with nothing but its bookmark. */
public final class ControlPlane {

    private static final long CATCH_UP_NS = Delay.limit(120 * SECOND);

    private final World world;
    private final Inventory inventory;
    private final FeedJudge judge;
    private final long longestRestNs;
    private Feed feed;
    private String place = "";

    public ControlPlane(World world, Cluster cluster, Tenures tenures, List<String> names) {
        this.world = world;
        Rpc rpc = cluster.newClient().newRpc();
        List<Integer> nodes = cluster.infos.stream().map(NodeInfo::id).toList();
        Contacts contacts = Contacts.among(() -> nodes, cluster::info, null);
        inventory = new Inventory(rpc, contacts, () -> cluster.infos, nodes, node -> {});
        judge = new FeedJudge(world, tenures, names);
        longestRestNs = world.anyScale(10 * MS, 10 * SECOND);
        feed = new Feed(inventory, 1 << 20);
        rpc.scheduler().after(0, this::ask);
    }

    private void ask() {
        if (world.chance(0.1)) {
            feed = new Feed(inventory, 1 << 20);
        }
        judge.called();
        feed.next("", place, world.anyScale(SECOND / 2, 10 * SECOND), page -> {
            if (world.chance(0.9)) {
                judge.got(page);
                place = page.next();
            }
            inventory.rpc().scheduler().after(world.random.nextLong(longestRestNs), this::ask);
        });
    }

    /** Once all volumes answer, and nothing writes to them. */
    public void requireLevel() {
        Delay.unless(world.runUntil(judge::isLevel, CATCH_UP_NS), "the feed never got to the latest records");
        world.reach("feed: ended on the latest records");
    }
}
