package dev.tidepool.server.monitor;

import dev.tidepool.cell.RecordNote;
import dev.tidepool.feed.FleetHistory;
import dev.tidepool.feed.FleetHistory.Change;
import dev.tidepool.inventory.Inventory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The last burst of failovers, as the status page draws it. All its counts are estimates unless {@code oneIn} is 1.
 *
 * @param failovers how many began in each step
 * @param oneCopy how many of their volumes had no secondary at the end of each step
 */
record Storm(long startMs, int oneIn, boolean complete, Series failovers, Series oneCopy) {

    private static final long PERIOD_MS = 3_600_000;

    /** A longer pause parts two storms. */
    private static final long LULL_MS = 60_000;

    /** A storm that is smaller than this part of the largest does not push it off the page. */
    private static final int SMALL_PART = 10;

    private static final int STEPS = 60;

    /** Enough for a smooth picture, and all that a node's loop has to gather. */
    private static final int SAMPLED_CHANGES = 4_000;

    /** Even a zone's death is then only some 10,000 changes. */
    private static final int FIRST_ONE_IN = 256;

    record Series(long stepMs, List<Long> counts) {}

    /** A coarse sample tells how fine a one it can afford. */
    static void find(Inventory inventory, Consumer<Storm> done) {
        new FleetHistory(inventory, PERIOD_MS, "", FIRST_ONE_IN).find(coarse -> {
            int oneIn = Math.max(1, FIRST_ONE_IN * coarse.changes().size() / SAMPLED_CHANGES);
            if (oneIn >= FIRST_ONE_IN / 2) {
                done.accept(of(coarse, FIRST_ONE_IN));
            } else {
                new FleetHistory(inventory, PERIOD_MS, "", oneIn).find(fine -> done.accept(of(fine, oneIn)));
            }
        });
    }

    static Storm of(FleetHistory.Found found, int oneIn) {
        List<Change> promotes = lastBurst(found.changes());
        if (promotes.isEmpty()) {
            return new Storm(0, oneIn, found.unread().isEmpty(), new Series(0, List.of()), new Series(0, List.of()));
        }
        long startMs = promotes.get(0).timeMs();
        Set<String> touched = promotes.stream().map(Change::volume).collect(Collectors.toSet());
        List<Change> later = found.changes().stream()
                .filter(it -> it.timeMs() >= startMs && touched.contains(it.volume()))
                .toList();
        var alone = new HashSet<String>();
        Series oneCopy = seriesOf(later, step -> {
            step.forEach(it -> {
                alone.remove(it.volume());
                if (it.record() != null && it.record().secondary() == null) {
                    alone.add(it.volume());
                }
            });
            return (long) oneIn * alone.size();
        });
        boolean complete = found.unread().isEmpty() && System.currentTimeMillis() - startMs < found.completeMs();
        return new Storm(startMs, oneIn, complete, seriesOf(promotes, step -> (long) oneIn * step.size()), oneCopy);
    }

    private static List<Change> lastBurst(List<Change> changes) {
        var bursts = new ArrayList<List<Change>>();
        long lastMs = -LULL_MS;
        for (Change change : changes) {
            if (change.kind() == RecordNote.Kind.PROMOTE) {
                if (bursts.isEmpty() || change.timeMs() - lastMs > LULL_MS) {
                    bursts.add(new ArrayList<>());
                }
                bursts.get(bursts.size() - 1).add(change);
                lastMs = change.timeMs();
            }
        }
        int largest = bursts.stream().mapToInt(List::size).max().orElse(0);
        return bursts.stream()
                .filter(burst -> burst.size() * SMALL_PART >= largest)
                .reduce(List.of(), (earlier, later) -> later);
    }

    private static Series seriesOf(List<Change> changes, Function<List<Change>, Long> count) {
        long startMs = changes.get(0).timeMs();
        long stepMs = 1 + (changes.get(changes.size() - 1).timeMs() - startMs) / STEPS;
        Map<Long, List<Change>> byStep =
                changes.stream().collect(Collectors.groupingBy(it -> (it.timeMs() - startMs) / stepMs));
        var counts = new ArrayList<Long>();
        for (long step = 0; step < STEPS; step++) {
            counts.add(count.apply(byStep.getOrDefault(step, List.of())));
        }
        return new Series(stepMs, counts);
    }
}
