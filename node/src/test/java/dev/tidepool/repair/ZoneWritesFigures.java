package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.testing.Callers;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Prints how writes fare in a {@link ZoneReboot} that also wipes a machine. The arguments are the seed, nodes, volumes,
 * microseconds for a message, the seconds of the spread and of the run, and how much slower every eighth machine is.
 */
final class ZoneWritesFigures {
    private static final int WRITES_PER_SECOND = 40;
    private static final int SLOWER_AFTER_BOOT = 4;
    private static final long TIMEOUT_NS = 10 * SECOND;

    private ZoneWritesFigures() {}

    public static void main(String[] arguments) {
        int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
        var run = new ZoneReboot(numbers[0], numbers[1], numbers[2], numbers[3] * 1_000L / SLOWER_AFTER_BOOT);
        run.wiped.add(run.zone.get(run.zone.size() / 2 + 2));
        List<Route> routes = withFiveDisksInTheZone(run);
        run.cutPower(
                numbers[4] * SECOND,
                machine -> machine.core()
                        .slowDown(SLOWER_AFTER_BOOT * (run.zone.indexOf(machine) % 8 == 6 ? numbers[6] : 1)));
        write(run.pool, routes, numbers[5]);
    }

    private static List<Route> withFiveDisksInTheZone(ZoneReboot run) {
        List<Integer> zone =
                run.zone.stream().flatMap(machine -> machine.nodes().stream()).toList();
        var lost = new ArrayList<>(run.zone.get(1).nodes());
        lost.addAll(run.wiped.get(0).nodes());
        return run.pool.routes.stream()
                .filter(route -> zone.containsAll(route.location().nodes()))
                .filter(route ->
                        route.location().nodes().stream().filter(lost::contains).count() < 3)
                .toList();
    }

    /** Each write has a client of its own, as on a fleet with many storage servers. */
    private static void write(Pool pool, List<Route> routes, int seconds) {
        int[] slowBySecond = new int[seconds];
        int[] failed = {0};
        for (int i = 0; i < seconds * WRITES_PER_SECOND; i++) {
            int second = i / WRITES_PER_SECOND;
            long fromNs = pool.clock.nowNs();
            Route created = routes.get(i % routes.size());
            var request = Request.of(Transaction.cas(Bytes.utf8("k"), Bytes.EMPTY, Bytes.utf8("x")), TIMEOUT_NS);
            Callers.on(pool.rpc(-10 - i))
                    .submit(new Route(created.name(), created.location(), null), request, outcome -> {
                        slowBySecond[second] += pool.clock.nowNs() - fromNs > 2 * SECOND ? 1 : 0;
                        failed[0] += outcome instanceof Outcome.Answered ? 0 : 1;
                    });
            pool.clock.runFor(SECOND / WRITES_PER_SECOND);
        }
        pool.clock.runFor(TIMEOUT_NS + SECOND);
        System.out.printf("%d failed; took over 2 s, by second: %s%n", failed[0], Arrays.toString(slowBySecond));
    }
}
