package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Transaction;
import dev.tidepool.testing.Slow;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A zone that returns machine by machine, onto slow cores. All times are simulated. */
@Slow
class ZoneRebootTest {
    private static final long SPREAD_NS = 30 * SECOND;

    @Test
    void lateNodesAreNeitherAccusedNorReplacedAndCellsAreRenewedAboutOnce() {
        var run = new ZoneReboot(1, 108, 9_000, 3 * MS / 2);
        Pool pool = run.pool;
        List<Integer> zone =
                run.zone.stream().flatMap(machine -> machine.nodes().stream()).toList();
        List<Integer> touched = IntStream.range(0, pool.routes.size())
                .filter(volume -> !Collections.disjoint(zone, pool.members(volume)))
                .boxed()
                .toList();
        run.cutPower(SPREAD_NS, machine -> {});

        pool.clock.runFor(SPREAD_NS + 10 * SECOND);
        for (int volume : touched.subList(0, 200)) {
            if (pool.members(volume).stream().filter(pool.running::containsKey).count() >= 5) {
                pool.answer(volume, Transaction.READ);
            }
        }
        assertThat(touched)
                .as("no member is replaced while the zone has its grace")
                .allMatch(volume -> pool.members(volume)
                        .equals(pool.routes.get(volume).location().nodes()));

        pool.within(70 * SECOND, () -> isMended(pool.census()));
        assertThat(run.wrongVerdicts()).isZero();
        // Cells with no slack are renewed in a lull, and again when their last members are back.
        assertThat(pool.census().swapped()).isLessThan(3L * touched.size() / 2);
    }

    /** The few cells that had all three dead nodes as members wait for an operator. */
    private static boolean isMended(Census census) {
        return !census.counting() && census.cellsWithAtMost(6) == census.cellsWith(0);
    }
}
