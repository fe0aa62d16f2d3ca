package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Outcome;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.KnownBug;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** What recovery does not get right. Each has its page in journal/bugs. */
class LimitsOfRecoveryTest {
    private final Pool pool = new Pool(1, 14, 7, 1, 1);
    private final List<Integer> lost = pool.members(0).subList(0, Seat.MAJORITY);
    private final List<Integer> survivors = pool.members(0).subList(Seat.MAJORITY, Seat.PER_CELL);
    private final Node survivor = pool.at(survivors.get(0)).node();

    @Test
    void removedNodesThatHearNobodyGrantNothing() {
        pool.change(new RosterChange().stopRepair(true));
        removeLost();
        pool.network.cut(lost::contains, node -> node > 0 && !lost.contains(node));
        pool.network.cut(node -> node > 0 && !lost.contains(node), lost::contains);
        pool.network.cut(node -> node < 0, survivors::contains);
        lost.forEach(pool::start);
        pool.clock.runFor(3 * SECOND);

        Outcome promote = pool.run(0, new Action.Promote("s1", 1));
        KnownBug.expect(
                "up-starts-removed-nodes",
                "a promote by removed nodes",
                () -> assertThat(promote).as("a promote by removed nodes").isNotInstanceOf(Outcome.Answered.class));
    }

    private void removeLost() {
        var removal = new RosterChange();
        for (int node : lost) {
            if (pool.running.containsKey(node)) {
                pool.kill(node);
            }
            removal.setRole(
                    Objects.requireNonNull(survivor.roster().view().node(node)).name(), NodeRole.REMOVED);
        }
        pool.change(removal);
        pool.clock.runFor(SECOND);
    }
}
