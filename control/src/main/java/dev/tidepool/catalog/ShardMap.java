package dev.tidepool.catalog;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Where the shards are, by one party's roster. As contacts, it gives a shard's members. */
public final class ShardMap implements Contacts {
    private static final int SHARDS_AT_ONCE = 8;

    private final RosterView roster;
    private final @Nullable Site site;
    private int count;

    /** With a site, a near member comes first. Without, all parties use one order, so their writes meet at one member. */
    public ShardMap(RosterView roster, @Nullable Site site) {
        this.roster = roster;
        this.site = site;
    }

    /** The number of shards, or 0 until the roster has it. */
    public int count() {
        if (count == 0) {
            count = Shards.count(roster);
        }
        return count;
    }

    int protocol() {
        return roster.protocol();
    }

    @Nullable
    Location locate(int shardKey) {
        return count() == 0 ? null : roster.shard(shardKey % count);
    }

    @Override
    public List<Integer> toAsk(int shardKey, RandomGenerator random) {
        Location location = locate(shardKey);
        if (location == null) {
            return Contacts.among(roster::nodeIds, roster::node, siteNow()).toAsk(shardKey, random);
        }
        return inOrder(location, random);
    }

    @Override
    public List<NodeInfo> knownNodes() {
        return roster.nodes();
    }

    @Override
    public boolean hasServer(String server) {
        return roster.hasHeardOf(server);
    }

    @Override
    public IntConsumer shardReader(Rpc rpc) {
        var resting = new HashSet<Integer>(0);
        return shardKey -> {
            Location location = rpc.claims() == null ? locate(shardKey) : null;
            if (location == null || location.generation() == 0 || resting.size() == SHARDS_AT_ONCE) {
                return;
            }
            int shard = shardKey % count;
            if (resting.add(shard)) {
                rpc.scheduler().after(Timeouts.USUAL_NS, () -> resting.remove(shard));
                var read = new Request(Transaction.READ, Priority.BACKGROUND, Timeouts.USUAL_NS);
                new Driver(rpc, (route, priority) -> {})
                        .submit(new Route(Shards.cellName(shard), location, null), read, outcome -> {});
            }
        };
    }

    List<Integer> inOrder(Location shard, RandomGenerator random) {
        var members = new ArrayList<>(shard.nodes());
        Collections.rotate(members, Math.floorMod(site == null ? shard.cell() : random.nextLong(), Seat.PER_CELL));
        return Nearby.nearAndFar(members, roster::node, siteNow());
    }

    private @Nullable Site siteNow() {
        return site == null ? null : roster.renamed(site);
    }
}
