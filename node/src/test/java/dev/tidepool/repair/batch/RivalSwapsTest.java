package dev.tidepool.repair.batch;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RivalSwapsTest {
    /** Stand-ins come due while the swap is under way, and every answer is late enough to earn its node a rest. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aCellWithTwoDeadMembersIsSoonMendedAmongFarNodes(int seed) {
        var pool = new Pool(seed, 24, 12, 3, 1);
        List<Integer> dead = pool.members(0).subList(0, 2);
        List<Integer> left = pool.members(0).subList(2, Seat.PER_CELL);
        pool.change(new RosterChange().stopRepair(true));
        dead.forEach(pool::kill);
        pool.clock.runFor(15 * SECOND);
        left.forEach(node -> pool.network.distance(node, 100 * MS));
        pool.change(new RosterChange().stopRepair(false));

        pool.within(2 * SECOND, () -> pool.members(0).stream().noneMatch(dead::contains));
    }

    @Test
    void aRivalThatNeverGetsAnywhereIsNotAwaitedForEver() {
        var pool = new Pool(1, 7, 7, 1, 1);
        CellState state = pool.newest(pool.routes.get(0).cell());
        var rivals = new RivalSwaps(pool.clock);
        var gaveWay = new ArrayList<Boolean>();
        for (int round = 1; round <= 10; round++) {
            rivals.heard(state.cell(), state.slot() + 1, new Ballot(round, 2));
            pool.clock.runFor(300 * MS);
            gaveWay.add(rivals.giveWay(state, 1));
        }
        assertThat(gaveWay).startsWith(true).endsWith(false);
    }
}
