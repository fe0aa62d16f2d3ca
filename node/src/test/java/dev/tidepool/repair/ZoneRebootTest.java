package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.SimCore;
import dev.tidepool.testing.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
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

    /** One machine stays dead, one is wiped and one is twice as slow, and clients never stop. */
    @Test
    void aZoneOnFullCoresHealsAndEveryVolumeWhoseDisksAllowItIsRead() {
        var run = new ZoneReboot(1, 108, 3_000, 3 * MS / 2);
        Pool pool = run.pool;
        run.wiped.add(run.zone.get(4));
        run.zone.get(7).core().slowDown(2);
        List<List<Integer>> members =
                IntStream.range(0, pool.routes.size()).mapToObj(pool::members).toList();
        run.cutPower(SPREAD_NS, machine -> {});
        new ClientLoad(pool, 60);

        pool.clock.runFor(SPREAD_NS);
        pool.within(300 * SECOND, () -> isMended(pool.census()));
        assertReadIfTheyKept(5, members, run);
        pool.running.values().forEach(each -> each.node().diskCheck().vouch(false));
        pool.clock.runFor(10 * SECOND);
        assertReadIfTheyKept(4, members, run);
    }

    /** Before the power cut, this machine carries the same clients with a short queue. */
    @Test
    void aMachineThatIsTwiceAsSlowCatchesUp() {
        var run = new ZoneReboot(1, 72, 3_000, 2 * MS);
        SimCore slow = run.zone.get(7).core();
        slow.slowDown(2);
        new ClientLoad(run.pool, 60);
        run.pool.clock.runFor(10 * SECOND);
        assertThat(slow.queueNs()).isLessThan(SECOND);
        run.wiped.add(run.zone.get(4));
        run.cutPower(SPREAD_NS, machine -> {});
        run.pool.clock.runFor(SPREAD_NS + 60 * SECOND);

        assertThat(run.pool.census().cellsWith(0)).as("a fifth of the cells").isLessThan(600);
        KnownBug.expect(
                "slow-machine-stays-swamped",
                "its queue",
                () -> assertThat(slow.queueNs()).as("its queue").isLessThan(SECOND));
    }

    private static void assertReadIfTheyKept(int disks, List<List<Integer>> members, ZoneReboot run) {
        Pool pool = run.pool;
        var kept = new HashSet<>(pool.running.keySet());
        run.wiped.forEach(machine -> machine.nodes().forEach(kept::remove));
        var driver = Callers.on(pool.client);
        var outcomes = new ArrayList<Outcome>();
        List<Route> routes = IntStream.range(0, members.size())
                .filter(volume ->
                        members.get(volume).stream().filter(kept::contains).count() >= disks)
                .mapToObj(
                        volume -> new Route(pool.newest(pool.routes.get(volume).cell())))
                .toList();
        for (Route route : routes) {
            driver.submit(route, Request.of(Transaction.READ, 10 * SECOND), outcomes::add);
            pool.clock.runFor(5 * MS);
        }
        pool.clock.runUntil(() -> outcomes.size() == routes.size(), 10 * SECOND);
        assertThat(outcomes).hasSameSizeAs(routes).allMatch(Outcome.Answered.class::isInstance);
    }

    /** The few cells that had all three dead nodes as members wait for an operator. */
    private static boolean isMended(Census census) {
        return !census.counting() && census.cellsWithAtMost(6) == census.cellsWith(0);
    }
}
