package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How soon a node has passed over its 2,300 rows after news. */
class ScanningTest {
    private final Pool pool = new Pool(1, 18, 6, 1, 6_000);
    private final Repair watched = pool.at(pool.id(0)).node().repair();
    private final List<Integer> rack = pool.idsIn(4);

    @Test
    void aSilentRackAndItsReturnAreCounted() {
        long untouched = IntStream.range(0, pool.routes.size())
                .filter(volume -> pool.members(volume).stream().noneMatch(rack::contains))
                .count();
        pool.network.isolate(rack::contains);
        assertThat(nextCountNs()).isLessThanOrEqualTo(SECOND);
        pool.clock.runFor(2 * SECOND); // Another pass may follow.
        rack.forEach(pool.running::remove);

        assertThat(pool.census().counting()).isFalse();
        assertThat(pool.census().cellsWithAtMost(7)).isEqualTo(pool.cells());
        assertThat(pool.census().cellsWith(7)).isBetween(untouched, untouched + pool.cells() - pool.routes.size());

        pool.network.heal();
        assertThat(nextCountNs()).isLessThan(3 * SECOND);
        assertThat(pool.census().swapped()).isZero();
    }

    @Test
    @Medium
    void aZoneThatReturnsFromACutReportsNoCellWithoutAQuorum() {
        var zones = new Pool(1, 48, 12, 3, 600);
        List<Integer> zone = zones.infos.stream()
                .filter(node -> node.site().zone().equals("z1"))
                .map(NodeInfo::id)
                .toList();
        zones.network.isolate(zone::contains);
        zones.clock.runFor(20 * SECOND);
        zones.network.heal();
        assertThat(zones.clock.runUntil(() -> zones.census().cellsWithAtMost(3) > 0, 8 * SECOND))
                .isFalse();
        assertThat(zones.census().cellsWith(7)).isEqualTo(zones.cells());
    }

    @Test
    void aDeathIsCountedAtOnceEvenWhileARackIsHeld() {
        rack.forEach(pool::kill);
        pool.clock.runFor(10 * SECOND);
        pool.kill(pool.id(1));
        assertThat(nextCountNs()).isLessThan(20 * MS);
    }

    @Test
    void aNewIncarnationHurriesALeisurelyPass() {
        var image = pool.storage(pool.id(1)).disk().snapshot();
        rack.forEach(pool::kill);
        assertThat(pool.clock.runUntil(() -> watched.census().counting(), 5 * SECOND))
                .isTrue();
        pool.rebootOnto(pool.id(1), image);
        assertThat(pool.clock.runUntil(() -> watched.cellsInNeed() > 0, 300 * MS))
                .isTrue();
    }

    private long nextCountNs() {
        assertThat(pool.clock.runUntil(() -> watched.census().counting(), 10 * SECOND))
                .isTrue();
        long startNs = pool.clock.nowNs();
        pool.clock.runUntil(() -> !watched.census().counting(), 10 * SECOND);
        return pool.clock.nowNs() - startNs;
    }
}
