package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.inspect.InspectTest;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimCore;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.watch.Follower;
import dev.tidepool.watch.Watcher;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What happens to one node or one server must not make the nodes read all their rows. */
@Medium
class RowsReadTest {
    private static final int NODES = 60;
    private static final int RACKS = 10;
    private static final int SERVERS = 300;
    private static final int VOLUMES = 6_000;
    private static final int ALL_ROWS = 7 * VOLUMES;

    private final Pool pool = settledPool();
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();
    private final int victim = pool.id(17);

    private static Pool settledPool() {
        List<NodeInfo> nodes = IntStream.range(0, NODES)
                .mapToObj(i -> new NodeInfo("n" + i, siteOf(i), "m" + i, "127.0.0.1:" + (7_000 + i)))
                .toList();
        Map<String, Site> servers = new LinkedHashMap<>();
        IntStream.range(0, SERVERS).forEach(i -> servers.put("s" + i, siteOf(i)));
        List<NewVolume> volumes = IntStream.range(0, VOLUMES)
                .mapToObj(i ->
                        new NewVolume("v" + i, "s" + i % SERVERS, "s" + (i + 1 + i / SERVERS % (RACKS - 1)) % SERVERS))
                .toList();
        var pool = new Pool(1, nodes, servers, volumes, 8);
        pool.clock.runFor(70 * SECOND);
        return pool;
    }

    private static Site siteOf(int number) {
        return new Site("z", "r" + number % RACKS);
    }

    /** A pass would read 60 rows for each seat. The scrub's steps are counted in. */
    @Test
    void aDeathAndAReturnReadOnlyTheRowsOfThatNode() {
        long seats = pool.at(victim).node().repair().census().seats();
        pool.kill(victim);
        assertThat(rowsReadBy(() -> pool.clock.runFor(30 * SECOND))).isBetween(6 * seats, 15 * seats);
        assertThat(pool.census().cellsWith(7)).isEqualTo(pool.cells());

        pool.start(victim);
        assertThat(rowsReadBy(() -> pool.clock.runFor(45 * SECOND))).isLessThan(45 * seats);
        assertThat(pool.at(victim).node().repair().census().seats()).isEqualTo(seats);
    }

    @Test
    void statusReadsHardlyAnyRowThoughVolumesChange() {
        pool.answer(0, new Action.Promote("s1", 1));
        pool.answer(0, new Action.Attach("s1", 2, "s10"));

        assertThat(rowsReadBy(() -> assertThat(
                                InspectTest.status(pool, pool.id(0)).cells().total())
                        .isEqualTo(pool.cells())))
                .isLessThan(ALL_ROWS / 50);
    }

    @Test
    void aFollowerReadsOnlyTheRowsOfItsServer() {
        Rpc rpc = pool.rpc(-5);
        var watcher = new Watcher(rpc, new Volumes(rpc, new ShardMap(roster, null)));
        var told = new ArrayList<Object>();

        assertThat(rowsReadBy(() -> {
                    new Follower(rpc, watcher, roster::nodes, "s7", told::add).listingWith(inventory(rpc));
                    pool.clock.runFor(3 * SECOND);
                }))
                .isLessThan(ALL_ROWS / 20);
        assertThat(told).hasSizeGreaterThanOrEqualTo(2 * VOLUMES / SERVERS);
    }

    /** Each list's proof alone would read the rows of the dead rack, which are half of all. */
    @Test
    void listsBesideADeadRackShareTheirProofs() {
        pool.infos.stream().filter(node -> node.site().equals(siteOf(3))).forEach(node -> pool.kill(node.id()));
        pool.clock.runFor(20 * SECOND);
        for (Pool.Running each : pool.running.values()) {
            var core = new SimCore(pool.clock, 10_000); // With no cost, a round would end before the next search came.
            each.host().runOn(core);
            core.alsoCharge(each.node().replicas()::rowsVisited, 20);
        }
        var pages = new ArrayList<VolumePage>();

        long rows = rowsReadBy(() -> {
            for (int server = 0; server < SERVERS; server++) {
                inventory(pool.rpc(-10 - server)).list(VolumeQuery.ALL.onServer("s" + server), 10 * SECOND, pages::add);
            }
            pool.clock.runUntil(() -> pages.size() == SERVERS, 20 * SECOND);
        });

        assertThat(pages)
                .hasSize(SERVERS)
                .allMatch(page -> page.complete() && page.volumes().size() == 2 * VOLUMES / SERVERS);
        assertThat(rows).isLessThan(SERVERS * ALL_ROWS / 30);
    }

    private DirectInventory inventory(Rpc rpc) {
        return new DirectInventory(rpc, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});
    }

    private long rowsReadBy(Runnable event) {
        long before = rowsRead();
        event.run();
        return rowsRead() - before;
    }

    private long rowsRead() {
        return pool.running.values().stream()
                .mapToLong(each -> each.node().replicas().rowsVisited())
                .sum();
    }
}
