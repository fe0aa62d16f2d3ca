package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.inspect.Advice;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.inspect.StatusReport.Condition;
import dev.tidepool.inspect.StatusReport.NodeStatus;
import dev.tidepool.inspect.UpgradeStatus;
import dev.tidepool.placement.Flaws.Flaw;
import dev.tidepool.topology.Words;
import dev.tidepool.witness.DiskCheck.Finding;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        header = "Show the nodes, how many more members the cells can lose, and what cannot be seen.",
        description =
                "It needs no quorum, so it works on either side of a partition. Exits with 5 if a node is in trouble or a cell is short of members.")
public final class StatusCommand extends LookoutCommand {
    /** About a screen. A larger fleet is shown by its nodes in trouble. */
    private static final int MAX_ROWS = 40;

    @Option(
            names = "--from",
            paramLabel = "NODE",
            description = "Show what this node can see, and not what this machine can.")
    private @Nullable String from;

    @Option(names = "--all", description = "List every node, however many there are.")
    private boolean all;

    @Override
    public Integer call() throws IOException {
        try (Lookout lookout = openLookout()) {
            StatusReport report = from == null ? lookout.status() : lookout.statusFrom(from);
            var text = new Text();
            nodes(text, report);
            cells(text, report.cells(), report.misplaced());
            text.line("Catalog: the fullest shard uses " + report.fullestShardPercent() + "% of its room.");
            repair(text, report.repair());
            failovers(text, report.failovers());
            upgrade(text, report.upgrade());
            text.line(
                    "Surveyed at " + Instant.ofEpochMilli(report.surveyedAtMs()).truncatedTo(ChronoUnit.SECONDS) + ".");
            if (!report.refused().others().isEmpty()) {
                text.line("Lately turned away, at no cost to failovers: "
                        + String.join("; ", report.refused().others()) + ".");
            }
            report.advice().forEach(advice -> advise(text, advice));
            console.result(text.cannotSee(report.cannotSee()).toString(), report);
            return report.healthy() ? Exit.OK : Exit.UNHEALTHY;
        }
    }

    private void nodes(Text text, StatusReport report) {
        List<NodeStatus> nodes = report.nodes();
        List<NodeStatus> notable =
                nodes.stream().filter(node -> node.condition() != Condition.UP).toList();
        List<NodeStatus> running = nodes.stream().filter(NodeStatus::answers).toList();
        var troubles = new TreeMap<Condition, Integer>();
        notable.stream().filter(NodeStatus::answers).forEach(node -> troubles.merge(node.condition(), 1, Integer::sum));
        String amongThem = troubles.entrySet().stream()
                .map(trouble -> trouble.getValue() + " " + Text.word(trouble.getKey()))
                .collect(Collectors.joining(", "));
        text.line((report.healthy() ? "Healthy: " : "NOT HEALTHY: ") + running.size() + " of "
                + nodes.size() + " nodes are up" + (troubles.isEmpty() ? "" : " (" + amongThem + ")")
                + (report.seenFrom() == null ? "" : ", as seen from " + report.seenFrom()) + ". " + report.headline()
                + ".\n");
        List<NodeStatus> shown = all || nodes.size() <= MAX_ROWS
                ? nodes
                : Stream.concat(
                                notable.stream(),
                                nodes.stream()
                                        .filter(node -> node.condition() == Condition.UP && node.shortage() != null))
                        .limit(MAX_ROWS)
                        .toList();
        var rows =
                new ArrayList<>(List.of(List.of("node", "zone", "rack", "address", "version", "condition", "seats")));
        for (NodeStatus node : shown) {
            String condition = Text.word(node.condition())
                    + (node.disk() == null || node.disk() == Finding.TRUSTED
                            ? ""
                            : " (disk: " + Text.word(node.disk()) + ")")
                    + (node.diskFault() == null ? "" : " (" + node.diskFault() + ")")
                    + (node.shortage() == null ? "" : " (" + node.shortage() + ")");
            rows.add(List.of(
                    node.node(),
                    node.zone(),
                    node.rack(),
                    node.address(),
                    Objects.toString(node.version(), "-"),
                    condition,
                    Objects.toString(node.seats(), "-")));
        }
        if (!shown.isEmpty()) {
            text.table(rows);
        }
        if (shown.size() < nodes.size()) {
            text.line("(--all lists the other " + Words.count(nodes.size() - shown.size(), "node") + ")");
        }
    }

    private static void cells(Text text, StatusReport.Cells cells, Map<Flaw, Long> misplaced) {
        text.line("\n" + Words.count(cells.total(), "cell") + ", for " + Words.count(cells.volumes(), "volume")
                + " and the catalog:");
        text.slack(cells.canLose()).figure(cells.withoutQuorum(), "have no quorum");
        for (Flaw flaw : Flaw.values()) {
            text.figure(misplaced.getOrDefault(flaw, 0L), flaw.words);
        }
    }

    private static void repair(Text text, StatusReport.RepairProgress repair) {
        text.line("\nRepair is " + (repair.stopped() ? "STOPPED" : "on (" + Text.word(repair.state()) + ")") + ": "
                + Words.count(repair.cellsShort(), "cell") + " short of members, "
                + repair.queued() + " queued, " + repair.swapped() + " swaps done.");
    }

    private static void failovers(Text text, StatusReport.Failovers failovers) {
        String waits = failovers.answered() == 0
                ? ""
                : " (median " + wait(failovers.p50AtMostUs()) + ", p99 " + wait(failovers.p99AtMostUs()) + ")";
        text.line("Failovers in the last " + failovers.minutes() + " minutes: " + failovers.answered() + " answered"
                + waits + ", " + failovers.unanswered() + " not.");
    }

    private static void upgrade(Text text, UpgradeStatus upgrade) {
        List<String> releases = upgrade.releases().entrySet().stream()
                .map(release -> release.getKey() + " on " + Words.count(release.getValue(), "node"))
                .toList();
        text.line("Versions: " + String.join(", ", releases) + ". Protocol level " + upgrade.protocol() + " is on.");
    }

    private static String wait(@Nullable Long atMostUs) {
        return atMostUs == null
                ? "over 5 s"
                : "within "
                        + BigDecimal.valueOf(atMostUs, 3).stripTrailingZeros().toPlainString() + " ms";
    }

    private static void advise(Text text, Advice advice) {
        text.line("\n" + advice.title()).indented(advice.text());
        if (advice.command() != null) {
            text.line("\n    " + advice.command());
        }
    }
}
