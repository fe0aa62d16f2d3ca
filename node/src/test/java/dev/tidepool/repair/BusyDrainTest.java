package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Submitter;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.Medium;
import org.junit.jupiter.api.Test;

/** A drain in a storm that never ends, on nodes whose timers run late. All times are simulated. */
@Medium
class BusyDrainTest {
    private static final int NODES = 9;

    private Pool pool = new Pool(1, NODES, NODES, 1, 1_000);
    private Submitter client = Callers.on(pool.client);

    @Test
    void itEndsThoughItsMovesFallOnManyShards() {
        pool = Pool.withShards(NODES, 1_000, 1_024);
        client = Callers.on(pool.client);
        keepLate();
        keepWaving();
        Repair drained = pool.at(pool.id(5)).node().repair();
        pool.change(new RosterChange().setRole("n5", NodeRole.DRAINING));

        pool.within(60 * SECOND, () -> drained.census().seats() == 0);
    }

    @Test
    void itEndsThoughPacketsAreLost() {
        keepLate();
        keepWaving();
        pool.network.loss(0.15);
        pool.clock.runFor(5 * SECOND);
        Repair drained = pool.at(pool.id(5)).node().repair();

        pool.change(new RosterChange().setRole("n5", NodeRole.DRAINING));
        pool.clock.runFor(150 * SECOND);

        assertThat(pool.at(pool.id(0)).node().repair().pace().inStorm()).isTrue();
        assertThat(pool.census().swapped()).isPositive();
        assertThat(drained.census().seats()).as("seats left").isZero();
    }

    @Test
    void theDriversSpareTheNodeItsOwnProofOfEachMove() {
        int node = pool.id(5);
        Repair drained = pool.at(node).node().repair();
        long seats = drained.census().seats();
        long sent = pool.at(node).host().bytesSent();
        pool.change(new RosterChange().setRole("n5", NodeRole.DRAINING));

        pool.within(10 * SECOND, () -> drained.census().seats() == 0);

        int ownProof = Seat.PER_CELL * pool.newest(pool.routes.get(0).cell()).encode().length;
        assertThat((pool.at(node).host().bytesSent() - sent) / seats).isLessThan(ownProof);
    }

    private void keepLate() {
        for (int i = 0; i < 8; i++) {
            pool.running.values().forEach(each -> each.node().health().load().sample(2 * MS));
        }
        pool.clock.after(10 * MS, this::keepLate);
    }

    private void keepWaving() {
        for (int volume = 0; volume < 200; volume++) {
            var promote = new Action.Promote("s" + (volume + 1) % NODES, 1);
            client.submit(pool.routes.get(volume), Request.of(promote, SECOND), outcome -> {});
        }
        pool.clock.after(SECOND, this::keepWaving);
    }
}
