package dev.tidepool.bench.report;

import dev.tidepool.bench.plan.Case;
import dev.tidepool.bench.plan.Staircase;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import dev.tidepool.workload.report.Waits;
import dev.tidepool.workload.verify.Finding;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Takes down one run of one system. */
public final class Scorecard {
    private final Results results;
    private final String system;
    private final int run;
    private int highestRate;

    Scorecard(Results results, String system, int run) {
        this.results = results;
        this.system = system;
        this.run = run;
    }

    public void headline(Object topic, String metric, double value) {
        results.add(new Figure(topic.toString(), system, run, metric, value, true));
    }

    public void detail(Object topic, String metric, double value) {
        results.add(new Figure(topic.toString(), system, run, metric, value, false));
    }

    /** Makes the whole benchmark fail, after it has finished. */
    public void problem(String text) {
        results.addProblem(system + " run " + run + ": " + text);
    }

    public void judged(int operations, List<Finding> findings) {
        results.addJudged(operations);
        if (!findings.isEmpty()) {
            problem(findings.size() + " finding(s) of the verifier, the first: " + findings.get(0));
        }
    }

    public void storm(Case measured, List<HistoryRow> history) {
        List<HistoryRow> promotes =
                history.stream().filter(row -> row.op() == Op.PROMOTE).toList();
        var waits = new Waits(promotes);
        if (measured == Case.AT_ONCE) {
            headline(measured, "clear_s", millis(waits, 100) / 1000);
        } else {
            headline(measured, "p50_ms", millis(waits, 50));
            headline(measured, "p99_ms", millis(waits, 99));
            detail(measured, "p99.9_ms", millis(waits, 99.9));
            headline(measured, "max_ms", millis(waits, 100));
        }
        headline(measured, "ungranted", (double) (waits.count() - waits.count(Outcome.OK)));
        detail(measured, "promotes", (double) waits.count());
        detail(measured, "any_operation_unanswered", unanswered(new Waits(history)));
        detail(measured, "sent_over_1ms_late", (double) promotes.stream()
                .filter(row -> row.startUs() - row.dueUs() > 1000)
                .count());
        if (promotes.size() < history.size()) {
            otherWork(measured, history);
        }
        if (measured == Case.HOT || measured == Case.STALE || measured == Case.STALE_DRAIN) {
            var reads = new Waits(history.stream()
                    .filter(row -> row.op() == Op.READ || row.op() == Op.GET)
                    .toList());
            headline(measured, "read_p99_ms", millis(reads, 99));
            headline(measured, "reads_unanswered", (double) (reads.count() - reads.count(Outcome.OK)));
        }
        if (measured == Case.WAVES) {
            results.addTimeline(Timeline.of(system, promotes));
        }
    }

    /** What Tidepool serves beside the promotes. The peers and the floor are asked nothing else. */
    private void otherWork(Case measured, List<HistoryRow> history) {
        if (measured == Case.STALE_DRAIN || measured == Case.SIX_DEATHS) {
            headline(measured, "unanswered", unanswered(new Waits(history)));
        }
        if (!measured.hasReturn()) {
            return;
        }
        String topic = measured + "-others";
        if (measured == Case.WAVES) {
            headline(topic, "attach_p99_ms", millis(waitsOf(history, row -> row.op() == Op.ATTACH), 99));
        }
        Set<String> promoted = history.stream()
                .filter(row -> row.op() == Op.PROMOTE)
                .map(HistoryRow::volume)
                .collect(Collectors.toSet());
        Set<String> survivors = history.stream()
                .filter(row -> row.op() != Op.CHECK)
                .map(HistoryRow::server)
                .collect(Collectors.toSet());
        Predicate<HistoryRow> isReturn = row -> promoted.contains(row.volume()) && !survivors.contains(row.server());
        headline(topic, "return_max_ms", millis(waitsOf(history, isReturn), 100));
        headline(
                topic,
                "rest_max_ms",
                millis(waitsOf(history, isReturn.negate().and(row -> row.op() != Op.PROMOTE)), 100));
        headline(topic, "returns_unanswered", unanswered(waitsOf(history, isReturn)));
        headline(topic, "unanswered", unanswered(new Waits(history)));
    }

    private static Waits waitsOf(List<HistoryRow> history, Predicate<HistoryRow> wanted) {
        return new Waits(history.stream().filter(wanted).toList());
    }

    /** Returns whether the rate was held. */
    public boolean step(int perSecond, List<HistoryRow> writes) {
        var waits = new Waits(writes);
        detail(Case.RATE, "p99_ms_at_" + perSecond, millis(waits, 99));
        detail(Case.RATE, "unanswered_at_" + perSecond, unanswered(waits));
        boolean held = Staircase.isHeld(waits);
        if (held) {
            highestRate = Math.max(highestRate, perSecond);
        }
        return held;
    }

    public void endOfSteps() {
        headline(Case.RATE, "writes_per_s_with_p99_under_50ms", highestRate);
    }

    /** Only the first creation of a run is a headline, so that each cell of the table has one figure for each run. */
    public void created(double seconds) {
        results.add(new Figure("create", system, run, "seconds", seconds, !results.has("create", system, run)));
    }

    private static double unanswered(Waits waits) {
        return (double) (waits.count(Outcome.FAILED) + waits.count(Outcome.UNKNOWN));
    }

    static double millis(Waits waits, double percent) {
        long waitUs = waits.percentileUs(percent);
        return waitUs == HistoryRow.INFINITE_US ? Double.POSITIVE_INFINITY : waitUs / 1000.0;
    }
}
