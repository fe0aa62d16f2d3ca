package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;

/** Prints how repair goes on shared cores. Arguments: power, slow or drain; then nodes, volumes and a seed. */
final class RepairFigures {
    private static final long LIMIT_NS = 200 * SECOND;

    private RepairFigures() {}

    public static void main(String[] args) {
        var crowd = new CrowdedPool(Long.parseLong(args[3]), Integer.parseInt(args[1]), Integer.parseInt(args[2]));
        crowd.slowOneCore(args[0].equals("slow") ? 4 : 1);
        CrowdedPool.Course course =
                args[0].equals("drain") ? crowd.drainHalfAZone(LIMIT_NS) : crowd.rebootAZone(LIMIT_NS);
        int step = course.lastStepWithoutMajority(crowd.pool.cells() / 100);
        System.out.printf(
                "%s %.1f s, %d swaps; 1%% lacked a majority until %.1f s, when %d cells were short;"
                        + " wait for a core: p50 %.1f, p90 %.1f, p99 %.1f ms%n",
                course.ended() ? "ended in" : "NOT ENDED in",
                course.tookNs() / 1e9,
                crowd.pool.census().swapped(),
                course.tookNs() / 1e9 * step / course.censuses().size(),
                course.censuses().get(step).cellsWithAtMost(6),
                course.waitNs(50) / 1e6,
                course.waitNs(90) / 1e6,
                course.waitNs(99) / 1e6);
    }
}
