package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.admin.CensusAnswers;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.topology.NodeInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        header = "Move every replica off some nodes.",
        description =
                "Waits until they hold none and the catalog has the new locations. They are then safe to stop. Interrupting this does not end the drain; undrain does.")
public final class DrainCommand extends ClusterCommand {
    private static final long POLL_MS = 500;

    @Parameters(arity = "1..*", paramLabel = "NODE", description = "The nodes' names.")
    private List<String> names = new ArrayList<>();

    @Option(names = "--no-wait", description = "Start the drain and return.")
    private boolean noWait;

    /** The last moves can take three turns of the catalog's, of up to 20 s each. */
    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            description = "Stop waiting after this long without progress. Default: ${DEFAULT-VALUE}.")
    private int patienceSeconds = 90;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Operator operator = cluster.operator()) {
            Operator.Members members = operator.members();
            List<NodeInfo> nodes = members.named(names);
            long staying = members.nodes().stream()
                    .filter(node -> !nodes.contains(node) && !members.draining().contains(node.name()))
                    .count();
            if (staying < Seat.PER_CELL) {
                throw new CommandFailure(
                        Exit.REFUSED,
                        "only " + staying + " active nodes would be left, and a cell needs " + Seat.PER_CELL);
            }
            operator.setRole(nodes, NodeRole.DRAINING);
            if (members.repairStopped()) {
                console.note("warning: repair is stopped, so nothing moves until `tidepool repair start`");
            }
            if (!noWait) {
                awaitEmpty(operator, nodes);
            }
        }
        console.result(
                (noWait ? "draining " : "drained ") + String.join(", ", names),
                Map.of("nodes", names, "drained", !noWait));
        return Exit.OK;
    }

    private void awaitEmpty(Operator operator, List<NodeInfo> nodes) throws InterruptedException {
        CensusAnswers survey = operator.survey(nodes, Operator.SURVEY_PATIENCE);
        long atStart = survey.total().seats();
        long least = atStart;
        long progressNs = System.nanoTime();
        try (Progress progress = console.progress("replicas moved", atStart)) {
            while (!survey.silent().isEmpty() || survey.total().seats() > 0) {
                if (System.nanoTime() - progressNs > patienceSeconds * Scheduler.SECOND) {
                    throw new CommandFailure(
                            Exit.UNKNOWN,
                            "the drain goes on, but has made no progress for " + patienceSeconds + " s: "
                                    + (survey.silent().isEmpty()
                                            ? least + " replicas are left, or have moved and wait for the catalog"
                                            : "there is no answer from " + survey.silent()));
                }
                Thread.sleep(POLL_MS);
                survey = operator.survey(nodes, Operator.SURVEY_PATIENCE);
                if (survey.silent().isEmpty() && survey.total().seats() < least) {
                    least = survey.total().seats();
                    progressNs = System.nanoTime();
                    progress.reach(atStart - least);
                }
            }
        }
    }
}
