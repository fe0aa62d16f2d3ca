package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A zone is drained and stopped. Many of its cells had all their members in it, and so did the drivers of their moves. */
@Medium
class RetiringTest {
    private static final int VOLUMES = 300;

    /** Moves gather for 4 s. */
    private static final int SHARDS = 1_024;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void onceTheDrainedNodesCountNoSeatsEveryVolumeIsFoundWithoutThem(int seed) {
        Pool pool = pool(seed);
        List<Integer> zone = drainZone(pool);
        pool.within(60 * SECOND, () -> countNoSeats(zone, pool));
        zone.forEach(pool::kill);
        assertThat(listedOnlyIn(zone, pool)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void newcomersTellTheCatalogIfTheDrainedNodesAreKilledTooSoon(int seed) {
        Pool pool = pool(seed);
        List<Integer> zone = drainZone(pool);
        pool.within(60 * SECOND, () -> allCellsHaveLeft(zone, pool));
        zone.forEach(pool::kill);
        pool.clock.runFor(20 * SECOND);
        assertThat(listedOnlyIn(zone, pool)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRestartOfEveryNodeDoesNotEndTheDrainTooSoon(int seed) {
        Pool pool = pool(seed);
        List<Integer> zone = drainZone(pool);
        pool.within(60 * SECOND, () -> allCellsHaveLeft(zone, pool));
        pool.infos.forEach(node -> pool.kill(node.id()));
        pool.infos.forEach(node -> pool.start(node.id()));
        pool.within(60 * SECOND, () -> countNoSeats(zone, pool));
        zone.forEach(pool::kill);
        assertThat(listedOnlyIn(zone, pool)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void newcomersTellTheCatalogThoughAllWhoKnewOfTheMovesHaveRestarted(int seed) {
        Pool pool = pool(seed);
        List<Integer> zone = drainZone(pool);
        pool.within(60 * SECOND, () -> allCellsHaveLeft(zone, pool));
        pool.infos.forEach(node -> pool.kill(node.id()));
        pool.infos.stream().filter(node -> !zone.contains(node.id())).forEach(node -> pool.start(node.id()));
        pool.clock.runFor(70 * SECOND);

        assertThat(listedOnlyIn(zone, pool)).isEmpty();
    }

    private static boolean allCellsHaveLeft(List<Integer> nodes, Pool pool) {
        return IntStream.range(0, VOLUMES).allMatch(volume -> Collections.disjoint(pool.members(volume), nodes));
    }

    private static boolean countNoSeats(List<Integer> nodes, Pool pool) {
        return nodes.stream()
                .allMatch(id -> pool.at(id).node().repair().census().seats() == 0);
    }

    private static Pool pool(int seed) {
        return new Pool(seed, 24, 12, 3, VOLUMES, SHARDS, volume -> 3);
    }

    private static List<Integer> drainZone(Pool pool) {
        List<NodeInfo> zone = pool.infos.stream()
                .filter(node -> node.site().zone().equals("z1"))
                .toList();
        List<Integer> ids = zone.stream().map(NodeInfo::id).toList();
        assertThat(listedOnlyIn(ids, pool)).isNotEmpty();
        var change = new RosterChange();
        zone.forEach(node -> change.setRole(node.name(), NodeRole.DRAINING));
        pool.change(change);
        return ids;
    }

    private static List<Integer> listedOnlyIn(List<Integer> nodes, Pool pool) {
        return IntStream.range(0, VOLUMES)
                .filter(volume -> nodes.containsAll(pool.listed(volume).nodes()))
                .boxed()
                .toList();
    }
}
