package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.admin.CensusAnswers;
import dev.tidepool.cli.admin.Departure;
import dev.tidepool.cli.admin.DrainProof;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.topology.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        header = "Move every replica off some nodes.",
        description =
                "Waits until they hold none, the new members have taken over and the catalog has the new locations. They are then safe to stop. Interrupting this does not end the drain; undrain does.")
public final class DrainCommand extends ClusterCommand {

    @Parameters(
            arity = "1..*",
            paramLabel = "NODE",
            description = "The nodes' names, or machine:NAME, rack:NAME or zone:NAME.")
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
            List<NodeInfo> nodes = members.inParts(names);
            Map<Integer, Vitals> vitals = operator.vitals();
            refuseIfTooFewStay(members, vitals, nodes, () -> {});
            Departure.warn(operator, nodes, console);
            Seeds.replaceIfAllLeave(cluster, members, nodes, console);
            operator.setRole(nodes, NodeRole.DRAINING);
            // Another drain may have passed the same check meanwhile.
            List<NodeInfo> wereActive = nodes.stream()
                    .filter(node -> !members.draining().contains(node.name()))
                    .toList();
            refuseIfTooFewStay(operator.members(), vitals, nodes, () -> operator.setRole(wereActive, NodeRole.ACTIVE));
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

    private static void refuseIfTooFewStay(
            Operator.Members members, Map<Integer, Vitals> vitals, List<NodeInfo> nodes, Runnable undo) {
        long staying = members.nodes().stream()
                .filter(node -> !nodes.contains(node) && !members.draining().contains(node.name()))
                .map(node -> vitals.get(node.id()))
                .filter(own -> own != null && own.hasRoom())
                .count();
        if (staying < Seat.PER_CELL) {
            undo.run();
            throw new CommandFailure(
                    Exit.REFUSED,
                    "only " + staying + " active nodes would be left, and a cell needs " + Seat.PER_CELL
                            + ". Nodes that are silent, full or have a disk fault do not count");
        }
    }

    private void awaitEmpty(Operator operator, List<NodeInfo> nodes) throws InterruptedException {
        CensusAnswers survey = operator.survey(nodes);
        long atStart = survey.total().seats();
        long least = Long.MAX_VALUE;
        var wait = new Wait(Duration.ofSeconds(patienceSeconds));
        try (Progress progress = console.progress("replicas moved", atStart)) {
            for (Optional<String> obstacle = obstacle(operator, nodes, survey);
                    obstacle.isPresent();
                    obstacle = obstacle(operator, nodes, survey)) {
                if (survey.silent().isEmpty() && survey.total().seats() < least) {
                    least = survey.total().seats();
                    wait = new Wait(Duration.ofSeconds(patienceSeconds));
                    progress.reach(Math.max(0, atStart - least));
                }
                if (!wait.pause()) {
                    throw new CommandFailure(
                            Exit.UNKNOWN,
                            "the drain goes on, but has made no progress for " + patienceSeconds + " s: "
                                    + obstacle.get());
                }
                survey = operator.survey(nodes);
            }
            progress.reach(atStart);
        }
    }

    private static Optional<String> obstacle(Operator operator, List<NodeInfo> nodes, CensusAnswers survey)
            throws InterruptedException {
        if (!survey.silent().isEmpty()) {
            return Optional.of("there is no answer from " + survey.silent());
        }
        long left = survey.total().seats();
        return left > 0
                ? Optional.of(left + " replicas are left, or have moved and wait for their new members or the catalog")
                : DrainProof.objection(operator, nodes);
    }
}
