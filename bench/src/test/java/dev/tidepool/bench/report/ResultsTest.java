package dev.tidepool.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.bench.plan.Case;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultsTest {
    private final Results results = new Results(line -> {});

    private static HistoryRow promote(long dueMs, long waitMs, Outcome outcome) {
        return new HistoryRow(
                Op.PROMOTE,
                "v",
                "s",
                1,
                "",
                "",
                "",
                dueMs * 1000,
                dueMs * 1000,
                (dueMs + waitMs) * 1000,
                outcome,
                2,
                "s",
                "",
                "",
                1,
                0,
                0);
    }

    @Test
    void theTableShowsEveryRunWithTheUnansweredAndTheBroken() {
        results.scorecard("etcd", 1).storm(Case.AT_ONCE, List.of(promote(0, 2500, Outcome.OK)));
        results.scorecard("etcd", 2).problem("it did not start");
        results.scorecard("etcd", 3)
                .storm(Case.AT_ONCE, List.of(promote(0, 1, Outcome.OK), promote(0, 1, Outcome.UNKNOWN)));
        assertThat(results.summary(3))
                .containsPattern("etcd +2.5/-/inf +0/-/1\n")
                .contains("etcd run 2: it did not start");
    }

    @Test
    void mendingIsJudgedByTheLastCensusBeforeTheNextDeaths(@TempDir Path folder) throws IOException {
        Path health = Files.writeString(folder.resolve("health.csv"), """
                at_us,healthy_6,healthy_5,healthy_4,healthy_3_or_fewer
                10,900,0,0,0
                20,40,2,0,0
                30,800,50,6,1
                40,8,0,0,1
                """);
        Mending.read(health).report(25, results.scorecard("tidepool", 1));
        assertThat(results.summary(1)).containsPattern("tidepool +42 +7 +9 +1\n");
    }

    @Test
    void aRateIsHeldOnlyIfEveryWriteIsGrantedAndInTime() {
        Scorecard card = results.scorecard("etcd", 1);
        card.step(1000, List.of(promote(0, 49, Outcome.OK)));
        card.step(2000, List.of(promote(0, 50, Outcome.OK)));
        card.step(3000, List.of(promote(0, 1, Outcome.REFUSED)));
        card.endOfSteps();
        assertThat(results.summary(1)).containsPattern("etcd +1000\n");
    }

    @Test
    void theFiguresCountWhatGotNoDefiniteAnswer(@TempDir Path folder) throws IOException {
        List<HistoryRow> rows = Stream.of(Outcome.values())
                .map(outcome -> promote(0, 1, outcome))
                .toList();
        Scorecard card = results.scorecard("etcd", 1);
        card.storm(Case.BURSTS, rows);
        card.step(1000, rows);
        results.write(folder);
        assertThat(Files.readAllLines(folder.resolve("figures.csv")))
                .contains("bursts,etcd,1,any_operation_unanswered,2", "rate,etcd,1,unanswered_at_1000,2");
    }

    @Test
    void thePlotShowsTheMiddleRunAndCanBeRedrawnFromItsFile(@TempDir Path folder) throws IOException {
        List<Integer> waitsMs = List.of(900, 3, 20);
        for (int run = 1; run <= waitsMs.size(); run++) {
            results.scorecard("etcd", run)
                    .storm(
                            Case.WAVES,
                            List.of(promote(7000, 1, Outcome.OK), promote(7600, waitsMs.get(run - 1), Outcome.OK)));
        }
        results.write(folder);
        List<Timeline> read = Timeline.read(folder.resolve("timeline.csv"));
        assertThat(read).singleElement().extracting(Timeline::p99Ms).isEqualTo(List.of(1.0, 0.0, 20.0));
        assertThat(folder.resolve("storm.svg")).hasContent(Plot.svg(read));
    }
}
