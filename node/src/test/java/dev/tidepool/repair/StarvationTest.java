package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.testing.SimHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Repair on a node that gets a core only now and then. */
class StarvationTest {
    private final Pool pool = new Pool(1, 7, 7, 1, 2_000);
    private final int starved = pool.id(3);

    @Test
    void aStarvedNodeIsRenewedSlowlyAndThenAtFullSpeed() {
        pool.losePowerOutOfTouch(List.of(starved));
        pool.start(starved);
        starveFor(5 * SECOND);
        long before = pool.census().swapped();
        starveFor(10 * SECOND);
        assertThat(pool.census().swapped()).isGreaterThan(before).isLessThan(pool.cells());
        assertThat(pool.at(pool.id(0)).node().repair().pace().slowNodes()).isOne();
        assertThat(pool.at(starved).node().repair().pace().slowdown()).isGreaterThan(10);
        pool.becomesWholeWithin(15 * SECOND);
    }

    @Test
    void onePauseIsNotStarvation() {
        pool.at(starved).host().pause();
        pool.clock.runFor(10 * SECOND);
        pool.at(starved).host().resume();
        pool.clock.runFor(3 * SECOND);
        assertThat(pool.at(starved).node().repair().pace().slowdown()).isOne();
    }

    private void starveFor(long durationNs) {
        SimHost host = pool.at(starved).host();
        for (long endNs = pool.clock.nowNs() + durationNs; pool.clock.nowNs() < endNs; ) {
            host.pause();
            pool.clock.runFor(170 * MS);
            host.resume();
        }
    }
}
