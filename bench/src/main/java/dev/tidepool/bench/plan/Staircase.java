package dev.tidepool.bench.plan;

import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.Outcome;
import dev.tidepool.workload.report.Waits;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Rising rates of writes, each held for a while, to find the highest at which a system still answers quickly. */
public record Staircase(List<Integer> ratesPerSecond, int holdSeconds) {
    private static final long P99_LIMIT_US = 50_000;

    /** A prime, so that stepping by it visits every volume before any is seen again. */
    private static final long STRIDE = 1_000_000_007;

    /** Poisson arrivals from time 0, each from a volume's primary. The same rate always gets the same arrivals. */
    public static List<Arrival> arrivals(Volumes volumes, int perSecond, int seconds) {
        var random = new SplittableRandom(perSecond);
        var arrivals = new ArrayList<Arrival>();
        int volume = random.nextInt(volumes.size());
        for (double atUs = 0; atUs < seconds * 1e6; atUs += random.nextExponential() * 1e6 / perSecond) {
            volume = (int) ((volume + STRIDE) % volumes.size());
            arrivals.add(new Arrival(Math.round(atUs), volume, volumes.primary(volume)));
        }
        return arrivals;
    }

    public List<Arrival> step(Volumes volumes, int perSecond) {
        return arrivals(volumes, perSecond, holdSeconds);
    }

    /** A step is held if every write was granted, and 99% of them in time. */
    public static boolean isHeld(Waits waits) {
        return waits.count(Outcome.OK) == waits.count() && waits.percentileUs(99) < P99_LIMIT_US;
    }
}
