package dev.tidepool.repair.reconfigure;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Seating;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.repair.batch.StepService;
import dev.tidepool.repair.detect.Plan;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.rpc.WaveGauge;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One swap, whose driver is the first of seven nodes. */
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

    /** A promote's decision is announced late, so the members that the swap has spared are behind. */
    @Test
    void aSparedMemberVotesAtOnceThoughTheSwapHadToFinishAPromote() {
        new Driver(pool.client, (lost, priority) -> {})
                .submit(new Route(state), Request.of(new Action.Promote("s1", 1), SECOND), outcome -> {});
        pool.clock.runFor(100 * MS);
        List<Integer> asked =
                IntStream.range(0, Seat.MAJORITY).mapToObj(pool::id).toList();
        long before = batchesAt(pool.id(1));
        startSwap(asked);
        var dying = pool.at(pool.id(3)).node().replicas();
        assertThat(pool.clock.runUntil(() -> dying.slot(state.cell()) > state.slot(), SECOND))
                .isTrue();
        pool.network.cut(node -> true, node -> node == pool.id(3));
        pool.clock.runUntil(() -> !decided.isEmpty(), 2 * SECOND);

        assertThat(decided).containsExactly(true);
        assertThat(batchesAt(pool.id(1)) - before)
                .as("two for promises, and one for the vote")
                .isEqualTo(3);
    }

    private long batchesAt(int node) {
        return pool.at(node).node().requestCounts().stream()
                .filter(count -> count.method().equals(StepBatch.METHOD.name()))
                .mapToLong(RequestCount::received)
                .sum();
    }

    /** It gets three promises, and reads the fourth when it wakes. */
    private void promiseAndPauseDriver() {
        int driver = pool.id(0);
        pool.network.cut(node -> node == driver, List.of(pool.id(4), pool.id(5), pool.id(6))::contains);
        pool.at(pool.id(3)).host().pause();
        startSwap(state.membership().nodes());
        pool.clock.runFor(100 * MS);
        pool.at(driver).host().pause();
        pool.at(pool.id(3)).host().resume();
        pool.clock.runFor(1_100 * MS);
    }

    private void startSwap(List<Integer> firstAsked) {
        Node node = pool.at(pool.id(0)).node();
        var links = new Links(
                node.rpc(),
                node.roster().view(),
                node.health(),
                node.replicas(),
                new WaveGauge(node.rpc().scheduler()),
                new StepService(
                        node.replicas(),
                        new Acceptor(pool.at(pool.id(0)).store(), node.replicas()),
                        new Seating(pool.at(pool.id(0)).store(), node.replicas()),
                        node.rpc().scheduler()));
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
                .start(firstAsked, false);
    }

    private void wakeDriver() {
        pool.at(pool.id(0)).host().resume();
        pool.clock.runFor(2 * SECOND);
    }
}
