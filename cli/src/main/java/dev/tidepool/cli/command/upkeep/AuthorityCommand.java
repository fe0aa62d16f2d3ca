package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.roster.RosterView;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "authority",
        header = "Set the names that the cluster's certificate authority can sign for.",
        description = {
            "They become the hosts of the cluster's present nodes, and the names given here, or with none given those that it has now. The authority keeps its key, so running nodes stay trusted.",
            "Copy FILE.crt to the callers, and FILE.authority to the nodes' machines. A node reads it when it starts. It needs FILE.root, which no node should have."
        })
public final class AuthorityCommand extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "A domain, an address, or a range such as 10.1.0.0/16.")
    private List<String> given = List.of();

    @Option(
            names = "--new-root",
            description =
                    "Make FILE.root anew, if it is lost or the cluster is from before 0.9.0. Callers then need the new FILE.crt, once the nodes have restarted.")
    private boolean newRoot;

    @Override
    public Integer call() throws IOException {
        ClusterFile file = cluster.read();
        Authority earlier = Authority.read(cluster.path());
        try (var operator = new Operator(file)) {
            List<String> addresses = new ArrayList<>(
                    operator.members().nodes().stream().map(NodeInfo::address).toList());
            addresses.addAll(operator.fromRoster(RosterView::apiAddresses).values());
            List<String> wanted = given.isEmpty() ? earlier.names() : given;
            List<String> names = BadInput.guard(() -> Authority.namesFor(wanted, addresses));
            if (newRoot) {
                earlier.createUnderNewRoot(cluster.path(), file.clusterId(), names);
            } else {
                Authority.create(cluster.path(), file.clusterId(), names, earlier);
            }
            console.result(
                    Authority.certificateFile(cluster.path()) + " now covers " + String.join(", ", names)
                            + "\nA later node on any other host is certified only as "
                            + Authority.nameOf(file.clusterId())
                            + ", so give Prometheus that as the `server_name` in its job's `tls_config`"
                            + (newRoot
                                    ? "\nCopy " + Authority.keyFile(cluster.path())
                                            + " to the nodes and restart them first. Until then, callers with the new certificate refuse them"
                                    : ""),
                    Map.of("names", names, "cluster_name", Authority.nameOf(file.clusterId())));
        }
        return Exit.OK;
    }
}
