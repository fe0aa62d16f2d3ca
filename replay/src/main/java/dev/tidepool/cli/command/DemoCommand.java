package dev.tidepool.cli.command;

import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.EarlierRelease;
import dev.tidepool.cli.replay.Recording;
import dev.tidepool.cli.replay.Replay;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Outcome;
import dev.tidepool.workload.format.Workload;
import dev.tidepool.workload.generate.WorkloadCommand;
import dev.tidepool.workload.report.Summary;
import dev.tidepool.workload.report.Waits;
import dev.tidepool.workload.verify.Finding;
import dev.tidepool.workload.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        header = "Kill a rack's switch in a small cluster, and watch the volumes fail over.",
        description = "Takes about a minute on 2 cores and 8 GB, and leaves nothing behind.")
public final class DemoCommand implements Callable<Integer> {
    private static final int FAILOVERS_SHOWN = 5;
    private static final long US_PER_SECOND = 1_000_000;

    @Mixin
    private final Console console = new Console();

    @Mixin
    private final ScratchOption scratch = new ScratchOption();

    @Mixin
    private final UpgradeFromOption upgradeFrom = new UpgradeFromOption();

    @Option(names = "--volumes", paramLabel = "N", description = "How many volumes. Default: ${DEFAULT-VALUE}.")
    private int volumes = 10_000;

    @Option(names = "--nodes", paramLabel = "N", description = "How many node processes. Default: ${DEFAULT-VALUE}.")
    private int nodes = 12;

    @Option(names = "--keep", paramLabel = "DIR", description = "Keep the workload and its history in this folder.")
    private @Nullable Path keep;

    @Option(names = "--slow", description = "Stretch the story to a minute and a half, to watch it on the status page.")
    private boolean slow;

    @Override
    public Integer call() throws IOException, InterruptedException {
        EarlierRelease earlier = upgradeFrom.release();
        // Three nodes to a rack: so many going silent at once is an outage, which repair sits out.
        Workload storm = WorkloadCommand.generate(
                "storm",
                "--zones=1",
                "--racks=4",
                "--servers=120",
                "--rate=100",
                "--warmup-ms=" + (slow ? 15_000 : 3_000),
                "--spread-ms=" + (slow ? 45_000 : 5_000),
                "--failovers=" + volumes / 10,
                "--volumes=" + volumes,
                "--nodes=" + nodes);
        if (keep != null) {
            storm.write(keep);
        }
        Fault cut = storm.faults().get(0);
        console.note(String.format(
                Locale.ROOT,
                "%,d volumes have two copies each on %d storage servers. After %.0f s the switch of %s dies,%n"
                        + "and takes %d of those servers and %d of the %d Tidepool nodes with it.%n",
                volumes,
                storm.fleet().servers().size(),
                cut.atMs() / 1000,
                cut.target().selector().replace(':', ' '),
                cut.target().servers().cardinality(),
                cut.target().nodes().cardinality(),
                nodes));
        Recording result = new Replay(storm, console)
                .run(scratch.folder(), keep == null ? null : keep.resolve("history.csv"), earlier);
        List<Finding> findings = Verifier.ONE_CLOCK.verify(storm, result.rows());
        var summary = new Summary(result.rows());
        console.result(
                failovers(result.rows(), cut)
                        + "\nAll operations. The refusals include the old primaries, when their rack returned:\n"
                        + summary + "\n" + verdict(findings),
                Map.of(
                        "replay",
                        ReplayReport.of(summary, result),
                        "findings",
                        findings.stream().map(Finding::toString).toList()));
        boolean allAnswered = summary.of(Op.PROMOTE).percentileUs(100) != HistoryRow.INFINITE_US;
        return findings.isEmpty() && allAnswered && result.troubles() == 0 ? Exit.OK : Exit.UNHEALTHY;
    }

    private static String failovers(List<HistoryRow> rows, Fault cut) {
        List<HistoryRow> granted = rows.stream()
                .filter(row -> row.op() == Op.PROMOTE && row.outcome() == Outcome.OK)
                .toList();
        var text = new StringBuilder("\nThe first failovers:\n");
        granted.stream()
                .limit(FAILOVERS_SHOWN)
                .forEach(row -> text.append(String.format(
                        "  %s: %s is primary in epoch %s, after waiting %s ms%n",
                        row.volume(), row.gotPrimary(), row.gotEpoch(), Waits.formatMs(row.waitUs()))));
        text.append("\nSecond  failovers    p50 ms    max ms\n");
        granted.stream()
                .collect(Collectors.groupingBy(
                        row -> (row.dueUs() - cut.atUs()) / US_PER_SECOND, TreeMap::new, Collectors.toList()))
                .forEach((second, ofSecond) -> {
                    var waits = new Waits(ofSecond);
                    text.append(String.format(
                            "%6s %10s %9s %9s%n",
                            second + 1,
                            waits.count(),
                            Waits.formatMs(waits.percentileUs(50)),
                            Waits.formatMs(waits.percentileUs(100))));
                });
        return text.toString();
    }

    private static String verdict(List<Finding> findings) {
        return findings.isEmpty()
                ? "Verified: the history is linearizable, and no volume had two primaries in one epoch."
                : "VERIFICATION FAILED:\n"
                        + findings.stream().map(Finding::toString).collect(Collectors.joining("\n"));
    }
}
