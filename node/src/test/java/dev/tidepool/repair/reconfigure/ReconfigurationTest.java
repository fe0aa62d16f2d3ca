package dev.tidepool.repair.reconfigure;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.repair.batch.RivalSwaps;
import dev.tidepool.repair.detect.Plan;
import dev.tidepool.rpc.WaveGauge;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A driver gets three promises, is paused, and reads the fourth when it wakes. */
class ReconfigurationTest {
    private final Pool pool = new Pool(1, 7, 7, 1, 1);
    private final CellState state = pool.newest(pool.routes.get(0).cell());
    private final List<Boolean> decided = new ArrayList<>();

    @Test
    void anOldPromiseDoesNotCount() {
        promiseAndPauseDriver();
        pool.kill(pool.id(1)); // Its disk may have been restored by now, and have promised a rival.
        wakeDriver();
        assertThat(pool.at(pool.id(2)).node().replicas().pledge(state).vote()).isNull();
        assertThat(decided).containsExactly(false);
    }

    @Test
    void anOldPromiseIsAskedForAgain() {
        promiseAndPauseDriver();
        wakeDriver();
        assertThat(decided).containsExactly(true);
    }

    private void promiseAndPauseDriver() {
        int driver = pool.id(0);
        pool.network.cut(node -> node == driver, List.of(pool.id(4), pool.id(5), pool.id(6))::contains);
        pool.at(pool.id(3)).host().pause();
        Node node = pool.at(driver).node();
        var links = new Links(
                node.rpc(),
                node.roster().view(),
                node.health(),
                node.replicas(),
                new WaveGauge(node.rpc().scheduler()),
                new RivalSwaps(node.rpc().scheduler()));
        var cells = new CellDriver(node.driver(), node.replicas(), node.roster().view(), node.rpc());
        new Reconfiguration(
                        node.rpc(),
                        links,
                        cells,
                        state,
                        Plan.of(state, state.membership().nodes(), List.of(), false),
                        (next, granted) -> false,
                        false,
                        next -> decided.add(next != null))
                .start(state.membership().nodes(), false);
        pool.clock.runFor(100 * MS);
        pool.at(driver).host().pause();
        pool.at(pool.id(3)).host().resume();
        pool.clock.runFor(1_100 * MS);
    }

    private void wakeDriver() {
        pool.at(pool.id(0)).host().resume();
        pool.clock.runFor(2 * SECOND);
    }
}
