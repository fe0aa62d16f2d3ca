package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.limits.Gauges;
import dev.tidepool.node.Node;
import dev.tidepool.recovery.SalvageTest;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.store.Table;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The slack that a stop leaves, where the member that counts a cell cannot know it. */
class SlackProofTest {
    /** Each node takes its cells in another order. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aShardWhoseCounterHasNoRowIsNotPassedOver(long seed) {
        Pool pool = still(new Pool(seed, 7, 7, 1, 0));
        for (Location shard : shards(pool)) {
            pool.at(shard.nodes().get(0)).node().replicas().drop(shard.cell());
        }
        List<Integer> nodes = List.copyOf(pool.running.keySet());
        assertThat(stopOf(pool, nodes.subList(0, 2)).cellsCanLose().get(1)).isPositive();
        assertThat(stopOf(pool, nodes.subList(0, 3)).cellsWithoutSlack()).isPositive();
        assertThat(stopOf(pool, nodes.subList(0, 4)).safe()).isFalse();
    }

    @Test
    @Medium
    void norAVolumeWhoseCounterMissedASwap() {
        Pool pool = still(new Pool(1, 63, 21, 3, 1));
        CellState before = pool.answer(0, Transaction.READ).state();
        int newcomer = pool.running.keySet().stream()
                .filter(node -> !pool.members(0).contains(node))
                .filter(node ->
                        shards(pool).stream().noneMatch(shard -> shard.nodes().contains(node)))
                .findFirst()
                .orElseThrow();
        var seats = new ArrayList<>(before.membership().seats());
        var offer = new Offer(List.of(), List.of(before));
        seats.set(6, pool.ask(newcomer, Consensus.OFFER, offer).seats().get(0).orElseThrow());
        pool.network.cut(party -> party == -1, node -> node == seats.get(0).node());
        CellState after = pool.answer(0, new Action.Reseat(new Membership(before.generation() + 1, seats)))
                .state();
        List<Integer> members = after.membership().nodes();
        members.subList(1, 7).forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(after))));
        pool.clock.runFor(5 * SECOND);
        pool.network.heal();

        assertThat(stopOf(pool, members.subList(4, 7)).cellsWithoutSlack()).isEqualTo(1);
        assertThat(pool.at(members.get(0)).node().replicas().generation(after.cell()))
                .isEqualTo(before.generation());
    }

    @Test
    void membersThatAgreeCountEachCellOnce() {
        Pool pool = still(new Pool(1, 7, 7, 1, 1));
        assertThat(stopOf(pool, pool.members(0).subList(0, 2)).cellsCanLose()).containsExactly(0L, 5L, 0L, 0L);
    }

    @Test
    void aStateThatThrowsOnEveryMemberHoldsUpNoRollout() {
        Pool pool = still(new Pool(1, 7, 7, 1, 20));
        List<Integer> members = pool.members(0);
        SalvageTest.makeUnreadable(pool, pool.answer(0, Transaction.READ).state());
        for (int node : members) {
            Forecast forecast = stopOf(pool, List.of(node));
            assertThat(forecast.safe()).isFalse();
            assertThat(forecast.cellsWithoutQuorumAlready()).isEqualTo(1);
            assertThat(forecast.addsNoHarm()).isTrue();
            assertThat(forecast.cellsCanLose()).containsExactly(0L, 0L, 24L, 0L);
        }
        assertThat(stopOf(pool, members.subList(0, 4)).addsNoHarm()).isFalse();
    }

    @Test
    void norDoesARowWhoseHeadThrows() {
        Pool pool = still(new Pool(1, 7, 7, 1, 20));
        List<Integer> members = pool.members(0);
        CellState state = pool.answer(0, Transaction.READ).state();
        SalvageTest.makeUnreadable(pool, state);
        members.forEach(node -> pool.at(node).store().put(Table.REPLICAS, state.cell(), new byte[] {-1}));
        Forecast forecast = stopOf(pool, members.subList(0, 1));
        KnownBug.expect(
                "quarantine-blocks-its-own-mend",
                "the stop of one node",
                () -> assertThat(forecast.addsNoHarm())
                        .as("the stop of one node")
                        .isTrue());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void threeQuarantinedMembersMayStopAndTheOtherFourMayNot(int first) {
        Pool pool = still(new Pool(1, 7, 7, 1, 20));
        pool.faults = (consequence, fault) -> {};
        List<Integer> members = pool.members(0);
        List<Integer> quarantined = members.subList(first, first + 3);
        for (int node : quarantined) {
            pool.at(node).node().replicas().quarantine().run(pool.routes.get(0).cell(), () -> {
                throw new IllegalStateException("planted");
            });
        }
        for (int node : members) {
            Forecast forecast = stopOf(pool, List.of(node));
            assertThat(forecast.addsNoHarm()).isEqualTo(quarantined.contains(node));
            assertThat(forecast.loseQuorum()).isEqualTo(quarantined.contains(node) ? 0 : 1);
            assertThat(forecast.cellsWithoutSlack()).isZero();
        }

        List<Integer> voters =
                members.stream().filter(node -> !quarantined.contains(node)).toList();
        pool.network.cut(party -> party == -1, node -> node == voters.get(0));
        assertThat(stopOf(pool, voters.subList(1, 2)).addsNoHarm())
                .as("beside an unheard voter")
                .isFalse();
        assertThat(stopOf(pool, quarantined.subList(0, 1)).addsNoHarm()).isTrue();
    }

    @Test
    @Medium
    void aMemberThatHasNoHeapToCatchUpCountsAsDown() {
        Pool pool = still(new Pool(6, 7, 3, 1, 400));
        for (int volume = 0; volume < 400; volume++) {
            pool.answer(volume, Transaction.put("s" + volume % 3, 1, Bytes.utf8("k"), Bytes.wrap(new byte[7_000])));
        }
        List<Integer> nodes = List.copyOf(pool.running.keySet());
        var limits = pool.at(nodes.get(6)).node().limits();
        limits.measured(new Gauges(1L << 30, 1, 1, 100));
        assertThat(stopOf(pool, nodes.subList(0, 3)).safe()).as("short of disk").isTrue();

        limits.measured(new Gauges(1_000, 1L << 40, 1, 100));
        assertThat(stopOf(pool, nodes.subList(0, 3)).safe()).as("out of heap").isFalse();
        assertThat(stopOf(pool, nodes.subList(4, 7)).safe())
                .as("itself and two others")
                .isTrue();
    }

    private static Pool still(Pool pool) {
        pool.change(new RosterChange().stopRepair(true));
        return pool;
    }

    private static List<Location> shards(Pool pool) {
        RosterView roster = pool.at(pool.id(0)).node().roster().view();
        return IntStream.range(0, 4)
                .mapToObj(shard -> Objects.requireNonNull(roster.shard(shard)))
                .toList();
    }

    private static Forecast stopOf(Pool pool, List<Integer> nodes) {
        Node seed = pool.at(pool.id(0)).node();
        Roll roll = Roll.of(seed.roster().view());
        List<Scope> stopping = roll.names(nodes).stream()
                .map(name -> new Scope(Scope.Level.NODE, name))
                .toList();
        var operator = new Inspector(pool.client, seed.roster().view(), seed.volumes());
        return Forecast.of(stopping, roll, pool.await(done -> operator.survey(stopping, done)));
    }
}
