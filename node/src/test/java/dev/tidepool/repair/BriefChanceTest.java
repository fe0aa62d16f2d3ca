package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.health.NodeState;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Amid faults a cell may have its quorum only for seconds, and must get its lost seats back in them. */
class BriefChanceTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    @Medium
    void aDrainDoesNotMakeALostSeatWaitForAnotherMember(int seed) {
        var pool = new Pool(seed, 24, 6, 3, 1_000);
        List<Integer> members = pool.members(0);
        Seat lost = seats(pool).get(0);
        int apart = members.get(1);
        pool.network.isolate(node -> node == apart);
        pool.clock.runFor(SECOND);
        pool.losePower(apart);
        pool.network.heal();
        pool.network.cut(node -> node != apart && members.contains(node), node -> node == apart);
        pool.start(apart);
        pool.clock.runFor(5 * SECOND);
        pool.change(new RosterChange().setRole(info(pool, members.get(2)).name(), NodeRole.DRAINING));
        pool.clock.runFor(SECOND);
        assertThat(pool.members(0)).isEqualTo(members);

        pool.startEmpty(lost.node());

        pool.within(5 * SECOND, () -> !seats(pool).contains(lost) || isRefilledForGood(pool, lost));
        assertThat(state(pool, members.get(2), apart)).isEqualTo(NodeState.UP);
    }

    @Test
    void aLostSeatIsNotHeldWithItsRack() {
        var pool = new Pool(1, 24, 6, 3, 1);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(2 * SECOND);
        List<Seat> before = seats(pool);
        Seat lost = before.get(0);
        pool.startEmpty(lost.node());
        pool.clock.runFor(5 * SECOND);
        pool.infos.stream()
                .filter(node -> node.site().equals(info(pool, lost.node()).site()))
                .forEach(node -> pool.kill(node.id()));
        pool.clock.runFor(15 * SECOND);

        pool.change(new RosterChange().stopRepair(false));

        pool.clock.runFor(5 * SECOND);
        assertThat(seats(pool)).doesNotContain(lost).containsAll(before.subList(1, Seat.PER_CELL));
    }

    private static List<Seat> seats(Pool pool) {
        return pool.newest(pool.routes.get(0).cell()).membership().seats();
    }

    private static NodeInfo info(Pool pool, int id) {
        return pool.infos.stream().filter(node -> node.id() == id).findFirst().orElseThrow();
    }

    private static NodeState state(Pool pool, int judge, int node) {
        return pool.at(judge).node().health().state(node);
    }

    private static boolean isRefilledForGood(Pool pool, Seat seat) {
        CellState state = pool.newest(pool.routes.get(0).cell());
        return state.isAnchored()
                && pool.at(seat.node())
                        .node()
                        .replicas()
                        .fills()
                        .in(state)
                        .of(seat.node())
                        .seated();
    }
}
