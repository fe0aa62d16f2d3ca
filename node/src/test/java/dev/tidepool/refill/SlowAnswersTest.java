package dev.tidepool.refill;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.health.NodeState;
import dev.tidepool.repair.Pool;
import dev.tidepool.store.Table;
import dev.tidepool.testing.Medium;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every answer takes longer than any request would wait among prompt nodes, as on starved cores. */
@Medium
class SlowAnswersTest {
    private static final long LIMIT_NS = 120 * SECOND;

    private static Pool pool(int seed) {
        return new Pool(seed, 12, 6, 3, 200);
    }

    private static void slowDown(Pool pool) {
        pool.network.delay(1_100 * MS, 1_400 * MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aWipedNodeRefills(int seed) {
        Pool pool = pool(seed);
        int wiped = pool.id(4);
        long seats = pool.at(wiped).store().size(Table.REPLICAS);
        slowDown(pool);
        pool.clock.runFor(LIMIT_NS);

        pool.startEmpty(wiped);

        pool.within(LIMIT_NS, () -> pool.at(wiped).store().size(Table.REPLICAS) > seats / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRebootedNodeRejoins(int seed) {
        Pool pool = pool(seed);
        int rebooted = pool.id(4);
        pool.losePower(rebooted);
        slowDown(pool);

        pool.start(rebooted);

        pool.within(LIMIT_NS, () -> pool.at(rebooted).node().replicas().trust().hasRejoined());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNodeThatWasGivenUpIsTakenBack(int seed) {
        Pool pool = pool(seed);
        int late = pool.id(4);
        var health = pool.at(pool.id(0)).node().health();
        pool.kill(late);
        pool.within(LIMIT_NS, () -> health.state(late) == NodeState.DOWN);
        pool.clock.runFor(5 * SECOND);
        slowDown(pool);
        pool.clock.runFor(LIMIT_NS);

        pool.start(late);

        pool.within(LIMIT_NS, () -> health.state(late) == NodeState.UP);
    }
}
