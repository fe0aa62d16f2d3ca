package dev.tidepool.cli.rollout;

import dev.tidepool.inspect.Fact;
import dev.tidepool.inspect.Facts;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.metrics.Histogram;
import dev.tidepool.topology.Words;
import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds up what real traffic has met on each node, and judges changed nodes by the untouched ones. */
final class Traffic {
    private static final int LEAST_UNANSWERED = 50;
    private static final double UNANSWERED_MARGIN = 0.01;
    private static final int LEAST_STALLED = 5;

    /** Below the share of volumes that two racks decide in the largest fleet. */
    private static final double STALLED_MARGIN = 0.001;

    private static final long STALLED_US = 1_000_000;

    private final Usual usual;
    private final Map<Integer, Reading> last = new HashMap<>();
    private final Map<Integer, Counts> sums = new HashMap<>();

    /** The rates of the whole cluster before the rollout, which is all that the last stage can be held to. */
    record Usual(double unanswered, double stalled) {
        static Usual of(Collection<Reading> readings) {
            Counts all = readings.stream().map(Reading::counts).reduce(Counts.NONE, Counts::plus);
            return new Usual(all.requests.rate(), all.failovers.rate());
        }
    }

    /**
     * @param requests those of clients to a member, which are bad if it gave no answer
     * @param failovers as clients timed them, and told any node. They are bad if they stalled
     */
    record Counts(Share requests, Share failovers, long faults) {
        static final Counts NONE = new Counts(Share.NONE, Share.NONE, 0);

        Counts plus(Counts other) {
            return new Counts(requests.plus(other.requests), failovers.plus(other.failovers), faults + other.faults);
        }
    }

    /** What one process has counted so far. */
    record Reading(int node, long startedMs, Counts counts) {
        static Reading of(Vitals vitals) {
            Facts facts = vitals.facts();
            long asked = facts.number(Fact.ASKED, 0);
            Histogram waits = vitals.recentWaits().answered();
            long all = waits.count() + vitals.recentWaits().unanswered();
            long prompt = waits.counts().stream()
                    .limit(Histogram.BOUNDS_US.indexOf(STALLED_US) + 1)
                    .reduce(0L, Long::sum);
            var counts = new Counts(
                    new Share(asked - facts.number(Fact.ANSWERED, 0), asked),
                    new Share(all - prompt, all),
                    facts.number(Fact.FAULTS, 0));
            return new Reading(vitals.node(), facts.number(Fact.STARTED_MS, 0), counts);
        }
    }

    Traffic(Usual usual) {
        this.usual = usual;
    }

    /** A changed node answers for every fault of its process. All else counts from a process's first reading on. */
    void add(Collection<Reading> readings, Set<Integer> changed) {
        for (Reading reading : readings) {
            Reading before = last.put(reading.node, reading);
            Counts now = reading.counts;
            if (before != null && before.startedMs == reading.startedMs) {
                Share failovers = now.failovers.since(before.counts.failovers);
                var gained = new Counts(
                        now.requests.since(before.counts.requests),
                        failovers.bad() < 0 ? Share.NONE : failovers,
                        now.faults - before.counts.faults);
                sums.merge(reading.node, gained, Counts::plus);
            } else {
                long faults = changed.contains(reading.node) ? now.faults : 0;
                sums.put(reading.node, new Counts(Share.NONE, Share.NONE, faults));
            }
        }
    }

    /** Hours of good traffic must not hide the next stage's. */
    void forget() {
        sums.clear();
    }

    /** How these nodes fare worse than the untouched ones, as the end of a sentence about them, or null. */
    @Nullable
    String objectionTo(Set<Integer> changed, Set<Integer> untouched) {
        Counts own = sum(changed);
        Counts others = sum(untouched);
        double faultsElsewhere = new Share(others.faults, untouched.size()).rate();
        if (new Share(own.faults, changed.size()).isWorseThan(faultsElsewhere, 1, 0)) {
            return "met " + Words.count(own.faults, "bug") + ", and the untouched nodes " + others.faults
                    + ": look for \"A bug was contained\" in their logs";
        }
        double usualRate = Math.max(others.requests.rate(), usual.unanswered);
        return own.requests.isWorseThan(usualRate, LEAST_UNANSWERED, UNANSWERED_MARGIN)
                ? "left " + own.requests + " requests unanswered, and the untouched nodes " + others.requests
                : null;
    }

    /** Clients report to any node, so this is judged for the cluster as a whole. Null if all is well. */
    @Nullable
    String objectionOfClients() {
        Share failovers = sum(sums.keySet()).failovers;
        return failovers.isWorseThan(usual.stalled, LEAST_STALLED, STALLED_MARGIN)
                ? String.format(
                        Locale.ROOT,
                        "%s failovers waited over a second or got no answer, where %.2f%% did before the rollout",
                        failovers,
                        100 * usual.stalled)
                : null;
    }

    Counts sum(Set<Integer> nodes) {
        return nodes.stream().map(node -> sums.getOrDefault(node, Counts.NONE)).reduce(Counts.NONE, Counts::plus);
    }
}
