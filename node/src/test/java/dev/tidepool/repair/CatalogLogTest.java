package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.roster.RosterView;
import dev.tidepool.store.Store;
import dev.tidepool.testing.Medium;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

@Medium
class CatalogLogTest {
    @Test
    void aDeadNodesMovesLogOnlyTheirOwnEntries() {
        Pool pool = Pool.withShards(60, 3_000, 1);
        RosterView roster = pool.at(pool.id(0)).node().roster().view();
        Location shard = Objects.requireNonNull(roster.shard(0));
        int dead = roster.nodeIds().stream()
                .filter(node -> !shard.nodes().contains(node))
                .findFirst()
                .orElseThrow();
        List<Store> stores =
                shard.nodes().stream().map(node -> pool.at(node).store()).toList();
        pool.clock.runFor(30 * SECOND);
        long[] positions = stores.stream().mapToLong(Store::position).toArray();
        long largestWrite = 0;

        pool.kill(dead);
        for (int ms = 0; ms < 60_000; ms++) {
            pool.clock.runFor(MS);
            for (int i = 0; i < positions.length; i++) {
                largestWrite = Math.max(largestWrite, stores.get(i).position() - positions[i]);
                positions[i] = stores.get(i).position();
            }
        }

        Keys entries = pool.newest(shard.cell()).keys();
        assertThat(Page.allOf(entries))
                .noneMatch(volume -> volume.location().nodes().contains(dead));
        // A ninth of the entries change, and a member logs each in its vote and in its row.
        assertThat(largestWrite).isLessThan(entries.sizeBytes() / 3);
    }
}
