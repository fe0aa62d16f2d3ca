package dev.tidepool.inspect;

import dev.tidepool.env.Scheduler;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import java.util.List;

/** Prints what a survey costs in a fleet of whole simulated nodes. Arguments: nodes, volumes. Not run as a test. */
final class SurveyAtScale {
    private SurveyAtScale() {}

    public static void main(String[] args) {
        var pool = new Pool(1, Integer.parseInt(args[0]), 60, 3, Integer.parseInt(args[1]));
        survey(pool, "healthy");
        pool.idsIn(1).forEach(pool::kill);
        pool.clock.runFor(3 * Scheduler.SECOND);
        survey(pool, "one rack dead");
    }

    private static void survey(Pool pool, String label) {
        Node node = pool.at(pool.id(0)).node();
        long startNs = pool.clock.nowNs();
        Sighting sighting = pool.await(done -> node.inspection().inspector().survey(List.of(), done));
        StatusReport report = StatusReport.of(null, Roll.of(node.roster().view()), sighting, List.of(), 0);
        System.out.printf(
                "%s: %d simulated ms, %d answers, %d bytes, %s of %d cells%n",
                label,
                (pool.clock.nowNs() - startNs) / Scheduler.MS,
                sighting.vitals().size(),
                sighting.encode().length,
                report.cells(),
                pool.cells());
    }
}
