package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Departure;
import dev.tidepool.cli.admin.DrainProof;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.inspect.RemovalCost;
import dev.tidepool.repair.Census;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove",
        header = "Take drained or lost nodes out of the cluster for good.",
        description =
                "A removed node never votes again, once it has heard. Its name cannot be used again, so give its successor another.")
public final class RemoveCommand extends ClusterCommand {
    @Parameters(arity = "1..*", paramLabel = "NODE", description = "The nodes' names.")
    private List<String> names = new ArrayList<>();

    @Option(
            names = "--lost",
            description =
                    "They are not drained: give your word that they, and their disks, will never run again. Refused if another node reaches them, if most others are silent too, or if a volume would be lost.")
    private boolean lost;

    @Option(
            names = "--accept-loss",
            description = "With --lost: go on although cells would lose their majority, and need `tidepool recover`.")
    private boolean acceptLoss;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (acceptLoss && !lost) {
            throw new BadInputException("--accept-loss goes with --lost");
        }
        try (Operator operator = cluster.operator()) {
            Operator.Members members = operator.members();
            List<NodeInfo> nodes = members.named(names);
            Map<String, Census> answers = operator.askAll(nodes, Census.METHOD);
            for (String name : names) {
                if (!answers.containsKey(name) && !lost) {
                    throw new CommandFailure(
                            Exit.REFUSED, name + " does not answer; if it is gone for good, give --lost");
                }
            }
            List<NodeInfo> running = nodes.stream()
                    .filter(node -> answers.containsKey(node.name()))
                    .toList();
            DrainProof.objection(operator, running).ifPresent(objection -> {
                throw new CommandFailure(Exit.REFUSED, objection + "; `tidepool drain` it first");
            });
            List<NodeInfo> silent = nodes.stream()
                    .filter(node -> !answers.containsKey(node.name()))
                    .toList();
            List<NodeInfo> staying = members.nodes().stream()
                    .filter(node -> !nodes.contains(node))
                    .toList();
            operator.objectionToLosing(silent, staying).ifPresent(objection -> {
                throw new CommandFailure(Exit.REFUSED, objection);
            });
            if (!silent.isEmpty()) {
                weighLoss(operator.costOfRemoving(silent));
            }
            Departure.warn(operator, nodes, console);
            Seeds.replaceIfAllLeave(cluster, members, nodes, console);
            operator.dismiss(running);
            operator.setRole(nodes, NodeRole.REMOVED);
        }
        noteInClusterFile();
        if (cluster.read().seeds().stream().anyMatch(seed -> names.contains(seed.name()))) {
            console.note("the cluster file still names a removed node; `tidepool seeds` mends it");
        }
        console.result("removed " + String.join(", ", names), Map.of("nodes", names));
        return Exit.OK;
    }

    /** Removed nodes that start together would otherwise vote until they hear of it. */
    private void noteInClusterFile() {
        try {
            cluster.read().withRemoved(names).write(cluster.path());
            console.note("copy " + cluster.path() + " to every machine, so that these nodes cannot start again");
        } catch (IOException e) {
            console.note("cannot write the removal into the cluster file (" + e + "); `tidepool seeds` does that too");
        }
    }

    private void weighLoss(RemovalCost cost) {
        if (cost.isNothing()) {
            return;
        }
        String loss = (cost.mayBeFewer() ? "up to " : "") + Words.count(cost.volumes(), "volume") + " and "
                + Words.count(cost.catalogShards(), "catalog shard");
        String doubt =
                cost.exact() ? "" : ", and perhaps more, as other nodes are silent too, or cannot prove their seats";
        if (!acceptLoss) {
            throw new CommandFailure(
                    Exit.REFUSED,
                    loss + " would be lost" + doubt
                            + ". Nothing was changed. Start these nodes on their own disks, on other"
                            + " machines if need be. Only if the disks are destroyed, add --accept-loss");
        }
        console.note(loss + " are lost" + doubt + "; `tidepool recover` brings back what is left of them");
    }
}
