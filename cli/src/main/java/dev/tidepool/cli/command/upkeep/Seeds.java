package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.command.ClusterOption;
import dev.tidepool.cli.console.Console;
import dev.tidepool.csv.Node;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.util.List;

/** Chooses the cluster file's seeds among the nodes that will stay. */
final class Seeds {
    private Seeds() {}

    static List<ClusterFile.Seed> choose(Operator.Members members, List<NodeInfo> leaving) {
        return Topology.seedsOf(staying(members, leaving).stream()
                .map(node ->
                        new Node(node.name(), node.site().zone(), node.site().rack(), node.machine(), node.address()))
                .toList());
    }

    /** Once the last seed has stopped, no command could find the others to mend the file. So this comes first. */
    static void replaceIfAllLeave(
            ClusterOption cluster, Operator.Members members, List<NodeInfo> leaving, Console console)
            throws IOException {
        List<Integer> seeds = cluster.read().seedIds();
        List<NodeInfo> staying = staying(members, leaving);
        if (!staying.isEmpty() && staying.stream().noneMatch(node -> seeds.contains(node.id()))) {
            cluster.readToChange().withSeeds(choose(members, leaving)).write(cluster.path());
            console.note("no seed would have stayed, so " + cluster.path() + " has new seeds; copy it to every node and"
                    + " Java client, and issue the credentials again, before you stop these nodes");
        }
    }

    private static List<NodeInfo> staying(Operator.Members members, List<NodeInfo> leaving) {
        return members.nodes().stream()
                .filter(node -> !leaving.contains(node) && !members.draining().contains(node.name()))
                .toList();
    }
}
