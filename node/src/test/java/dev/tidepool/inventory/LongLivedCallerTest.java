package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Calls about storage servers, from a party that has deadlines and may outlive its seeds. */
class LongLivedCallerTest {
    private static final long TIMEOUT_NS = 500 * MS;

    private final Pool pool = new Pool(1, 12, 4, 1, 5);
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();

    private DirectInventory seededWith(List<Integer> seeds) {
        return new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, seeds, node -> {});
    }

    private ServerChange bar(DirectInventory inventory, long timeoutNs) {
        long startNs = pool.clock.nowNs();
        ServerChange change =
                pool.await(done -> inventory.make(Inventory.Change.BAR, "s3", null, () -> true, timeoutNs, done));
        assertThat(pool.clock.nowNs() - startNs).isLessThan(timeoutNs + 20 * MS);
        return change;
    }

    @Test
    void barsThoughAllItsSeedsAreRemoved() {
        List<NodeInfo> gone = IntStream.range(0, 12)
                .mapToObj(i -> new NodeInfo("gone" + i, new Site("z0", "r0"), "gone" + i, "127.0.0.2:" + (7000 + i)))
                .toList();
        var removed = new RosterChange();
        gone.forEach(node -> removed.addNode(node).setRole(node.name(), NodeRole.REMOVED));
        pool.change(removed);
        pool.clock.runFor(10 * SECOND);

        DirectInventory inventory = seededWith(gone.stream().map(NodeInfo::id).toList());
        assertThat(bar(inventory, 5 * SECOND).status()).isEqualTo(ServerChange.Status.OK);
    }

    @Test
    void aBarThatMeetsASilentNodeIsUnknownAtItsDeadline() {
        pool.kill(pool.id(11));
        assertThat(bar(seededWith(List.of(pool.id(0))), TIMEOUT_NS)).isEqualTo(ServerChange.LATE);
    }

    @Test
    void aBarThatNoNodeAnsweredInTimeNeverBegins() {
        DirectInventory inventory = seededWith(List.of(pool.id(0)));
        pool.network.isolate(pool.running::containsKey);
        assertThat(bar(inventory, TIMEOUT_NS)).isEqualTo(ServerChange.UNANSWERED);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.barred("s3")).isFalse();
    }
}
