package dev.tidepool.cli.command;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cli.admin.Founding;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.transport.ClusterFile.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "init",
        header = "Found a cluster from a topology file.",
        description = {
            "Writes the cluster file, with a new id and key, and beside it a certificate authority (FILE.authority, FILE.crt for callers, and FILE.root, which stays with you). Copy the first two to each machine and start the nodes there with `up "
                    + "--topology FILE --machine NAME`. Once they all run, this command founds the cluster.",
            "An existing cluster file is kept, so it is safe to interrupt this and run it again. It never founds a cluster a second time, even if all nodes have lost their data."
        })
public final class InitCommand extends ClusterCommand {
    @Mixin
    private final FoundingOptions founding = new FoundingOptions();

    @Parameters(paramLabel = "TOPOLOGY", description = "A CSV file: node,zone,rack,machine,address.")
    private Path topology = Path.of("");

    @Option(names = "--no-wait", description = "Only write the cluster file. Run init again when the nodes run.")
    private boolean noWait;

    @Option(
            names = "--for-restore",
            description =
                    "The cluster replaces another. Volumes then begin above that one's epochs, even before the restore. The cluster file remembers this until the cluster is founded.")
    private boolean forRestore;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for the nodes. Default: ${DEFAULT-VALUE}.")
    private long timeoutSeconds = 600;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Node> nodes = Topology.readAddressed(topology);
        List<Server> servers = founding.servers(List.of(), console);
        Topology.check(nodes, servers);
        if (!cluster.exists()) {
            ClusterOption.requireDisksOf(cluster.path());
            cluster.write(
                    founding.newCluster(nodes, Shards.MOST_VOLUMES)
                            .at(forRestore ? Stage.UNFOUNDED_FOR_RESTORE : Stage.UNFOUNDED),
                    founding.tlsNames(nodes));
            console.note("wrote " + cluster.path() + "; it holds the cluster's key, so keep it secret");
        } else if (forRestore
                && (noWait || Files.isWritable(cluster.path().toAbsolutePath().getParent()))
                && cluster.read().stage() == Stage.UNFOUNDED) {
            cluster.readToChange().at(Stage.UNFOUNDED_FOR_RESTORE).write(cluster.path());
        }
        boolean replaces = forRestore || cluster.read().stage() == Stage.UNFOUNDED_FOR_RESTORE;
        List<String> unapplied = List.of();
        if (!noWait) {
            console.note("waiting for " + nodes.size() + " nodes to run");
            try (Operator operator = cluster.operator();
                    Progress progress = console.progress("nodes running", nodes.size())) {
                var founder = new Founding(operator);
                founder.awaitRunning(
                        nodes.stream().map(Topology::infoOf).toList(),
                        Duration.ofSeconds(timeoutSeconds),
                        progress::reach);
                founder.found(nodes, servers);
                unapplied = founder.unappliedRows(nodes, servers);
                unapplied.forEach(note -> console.note("note: " + note));
                if (replaces
                        && NewEra.begin(operator, NewEra.Past.byThisMachine(), 0)
                                        .bindCreations(operator)
                                > 0) {
                    throw new CommandFailure(
                            Exit.UNKNOWN, "some catalog shards did not take the first epoch; run this again");
                }
                cluster.noteFounded(console);
                new Lookout(operator).awaitApis(nodes, console, () -> {});
                Topology.noteSitesWithoutNodes(operator, servers, console);
            }
        }
        console.result(
                noWait ? "start the nodes, and then run init again" : "founded a cluster of " + nodes.size() + " nodes",
                Map.of("cluster_file", cluster.path().toString(), "founded", !noWait, "not_applied", unapplied));
        return Exit.OK;
    }
}
