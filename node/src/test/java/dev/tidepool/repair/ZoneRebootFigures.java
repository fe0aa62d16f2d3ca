package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.rpc.RequestCount;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * Prints the course of a {@link ZoneReboot}. The arguments are nodes, volumes, microseconds for a message, how many times
 * slower than this machine's the cores run code, and the seconds of the spread and of the whole run.
 */
final class ZoneRebootFigures {
    private static final int STEP_SECONDS = 5;
    private static final int SLOWER_WHILE_COLD = 3;
    private static final long COLD_NS = 20 * SECOND;

    private ZoneRebootFigures() {}

    public static void main(String[] arguments) {
        int[] numbers = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
        int slower = numbers[3];
        var run = new ZoneReboot(1, numbers[0], numbers[1], numbers[2] * 1_000L);
        run.cutPower(numbers[4] * SECOND, machine -> {
            machine.core().chargeRealTime(SLOWER_WHILE_COLD * slower);
            run.pool.clock.after(COLD_NS, () -> machine.core().chargeRealTime(slower));
        });
        run.others.forEach(machine -> machine.core().chargeRealTime(slower));
        double zoneBefore = coreSeconds(run.zone);
        double othersBefore = coreSeconds(run.others);
        for (int seconds = STEP_SECONDS; seconds <= numbers[5]; seconds += STEP_SECONDS) {
            run.pool.clock.runFor(STEP_SECONDS * SECOND);
            Census census = run.pool.census();
            System.out.printf(
                    "%d s: %d nodes run, cells by members %s, %d swaps, %d wrong verdicts; a core has worked %.1f s in"
                            + " the zone and %.1f s outside%n",
                    seconds,
                    run.pool.running.size(),
                    census.cellsByHealthyMembers(),
                    census.swapped(),
                    run.wrongVerdicts(),
                    coreSeconds(run.zone) - zoneBefore,
                    coreSeconds(run.others) - othersBefore);
        }
        printRequests(run);
    }

    private static double coreSeconds(List<ZoneReboot.Machine> machines) {
        return machines.stream().mapToLong(machine -> machine.core().usedNs()).sum() / 1e9 / machines.size();
    }

    private static void printRequests(ZoneReboot run) {
        List<Integer> rebooted = run.zone.stream()
                .flatMap(machine -> machine.nodes().stream())
                .filter(run.pool.running::containsKey)
                .toList();
        var counts = new TreeMap<String, Long>();
        for (int node : rebooted) {
            for (RequestCount count : run.pool.at(node).node().requestCounts()) {
                counts.merge(count.method(), count.received(), Long::sum);
            }
        }
        counts.replaceAll((method, count) -> count / rebooted.size());
        System.out.println("requests to a rebooted node: " + counts);
    }
}
