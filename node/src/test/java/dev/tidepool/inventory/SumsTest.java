package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Location;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Route;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sums by which a search spares itself the single volumes and shards. */
class SumsTest {
    private static final int NODES = 16;
    private static final int VOLUMES = 3_600;
    private static final List<Integer> MEMBERS = List.of(1, 2, 3, 4, 5, 6, 7);

    @Test
    void aFirstSearchAsksEachNodeOnceAndNamesNoShard() {
        Pool pool = Pool.withShards(NODES, VOLUMES, 1);

        assertThat(list(pool).complete()).isTrue();
        assertThat(pool.served("inventory.held")).isEqualTo(MEMBERS.size() * (NODES - 1L));
        assertThat(pool.served("inventory.find")).isEqualTo(NODES);
    }

    @Test
    void aGroupDoesNotHideAVolumeThatNoNodeHas() {
        Pool pool = Pool.withShards(NODES, VOLUMES, 1);
        pool.change(new RosterChange().stopRepair(true));
        Route lost = pool.routes.get(17);
        Location at = lost.location();
        at.nodes().forEach(node -> pool.at(node).node().replicas().drop(at.cell()));

        assertThat(list(pool).doubt()).startsWith("volume " + lost.name() + " has no quorum");
    }

    @ParameterizedTest
    @CsvSource({
        "3, INTACT, true",
        "4, INTACT, false",
        "2, UNWITNESSED, true",
        "3, UNWITNESSED, false",
        "0, SUSPECT, true",
        "1, SUSPECT, false",
        "0, VOID, false"
    })
    void theSharesAddUpOnlyForAQuorum(int silent, Standing ofTheLast, boolean addsUp) {
        assertThat(addsUp(
                        Set.copyOf(MEMBERS.subList(0, silent)),
                        node -> new Findings.ShardSeat(0, 99, node == 7 ? ofTheLast : Standing.INTACT)))
                .isEqualTo(addsUp);
    }

    @Test
    void norIfAMemberHasAnotherMembership() {
        for (int odd : MEMBERS) {
            assertThat(addsUp(Set.of(), node -> new Findings.ShardSeat(0, node == odd ? 98 : 99, Standing.INTACT)))
                    .isFalse();
        }
    }

    private static boolean addsUp(Set<Integer> silent, IntFunction<Findings.ShardSeat> seatOf) {
        var tally = new ShardTally();
        for (int node : MEMBERS) {
            tally.add(
                    new Findings.Catalog(1, List.of()), ShardTally.shareOf(seatOf.apply(node), MEMBERS, silent, node));
        }
        return tally.unchecked().isEmpty();
    }

    private static VolumePage list(Pool pool) {
        RosterView roster = pool.at(pool.id(0)).node().roster().view();
        var inventory =
                new Inventory(pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});
        return pool.await(done -> inventory.list(VolumeQuery.ALL.onServer("nobody"), 10 * SECOND, done));
    }
}
