package dev.tidepool.workload.generate;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** When survivors notice a death. A fleet shares its failure timeouts, so they do it in a few short waves. */
final class Waves {
    private static final int FEWEST = 4;
    private static final int MOST = 5;

    /** Of 60,000 failovers, 24,000 to 26,000. */
    private static final double LEAST_LARGEST_SHARE = 0.40;

    private static final double MOST_LARGEST_SHARE = 0.43;
    private static final double SHORTEST_MS = 100;
    private static final double LONGEST_MS = 200;

    /** The other waves differ in size by up to this factor, which keeps each below the largest. */
    private static final double UNEVENNESS = 3;

    private record Wave(Span span, double share) {}

    private final List<Wave> waves = new ArrayList<>();
    private final RandomGenerator random;

    /** Each wave falls somewhere in an equal part of the span, so that no two merge. */
    Waves(Span span, RandomGenerator random) {
        this.random = random;
        int count = random.nextInt(FEWEST, MOST + 1);
        int largest = random.nextInt(count);
        double largestShare = random.nextDouble(LEAST_LARGEST_SHARE, MOST_LARGEST_SHARE);
        double[] weights = random.doubles(count, 1, UNEVENNESS).toArray();
        double otherWeights = 0;
        for (int wave = 0; wave < count; wave++) {
            otherWeights += wave == largest ? 0 : weights[wave];
        }
        for (int wave = 0; wave < count; wave++) {
            Span part = span.part((double) wave / count, (wave + 1.0) / count);
            double lengthMs = Math.min(part.lengthMs(), random.nextDouble(SHORTEST_MS, LONGEST_MS));
            double fromMs = part.fromMs() + random.nextDouble() * (part.lengthMs() - lengthMs);
            double share = wave == largest ? largestShare : (1 - largestShare) * weights[wave] / otherWeights;
            waves.add(new Wave(Span.of(fromMs, lengthMs), share));
        }
    }

    double drawMs() {
        int wave = 0;
        for (double left = random.nextDouble(); wave < waves.size() - 1 && left >= waves.get(wave).share; wave++) {
            left -= waves.get(wave).share;
        }
        return waves.get(wave).span.at(random.nextDouble());
    }
}
