package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.roster.RosterView;
import dev.tidepool.testing.Medium;
import java.util.ArrayList;
import java.util.Collections;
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
        pool.clock.runFor(30 * SECOND);
        var everyMs = new ArrayList<Runnable>();
        var writes = new ArrayList<Long>();
        for (int node : shard.nodes()) {
            Pool.Running member = pool.at(node);
            long[] before = {0};
            everyMs.add(() -> before[0] = member.store().position());
            member.node().replicas().listen((old, now) -> {
                if (Objects.requireNonNull(now.state()).cell() == shard.cell()) {
                    writes.add(member.store().position() - before[0]);
                }
            });
        }

        pool.kill(dead);
        for (int ms = 0; ms < 60_000; ms++) {
            everyMs.forEach(Runnable::run);
            pool.clock.runFor(MS);
        }

        Keys entries = pool.newest(shard.cell()).keys();
        assertThat(Page.allOf(entries))
                .noneMatch(volume -> volume.location().nodes().contains(dead));
        // A ninth of the entries change. Some member's checkpoint may copy the whole row in the same millisecond.
        Collections.sort(writes);
        assertThat(writes.get(writes.size() / 2)).isBetween(1L, entries.sizeBytes() / 3L);
    }
}
