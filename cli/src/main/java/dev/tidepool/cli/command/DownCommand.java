package dev.tidepool.cli.command;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.LocalNodes;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "down",
        header = "Stop the nodes that `up` started on this machine.",
        description = "Their data stays, and `up` starts them again.")
public final class DownCommand extends ClusterCommand {
    @Option(names = "--data", paramLabel = "DIR", description = "As it was given to `up`.")
    private @Nullable Path data;

    @Option(
            names = "--erase",
            description =
                    "Also delete their data for good. If all seeds were here, the cluster file becomes FILE.erased-ID, which still opens backups.")
    private boolean erase;

    @Option(names = "--node", paramLabel = "NAME", split = ",", description = "Stop only these nodes.")
    private List<String> only = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFile file = cluster.read();
        Path folder = cluster.nodesFolder(data);
        List<String> here = LocalNodes.listedIn(folder).stream().map(Node::name).toList();
        if (here.isEmpty()) {
            throw new BadInputException("`up` has started no node from " + folder + "; name its folder with --data");
        }
        if (!here.containsAll(only) || (erase && !only.isEmpty())) {
            throw new BadInputException("--node takes some of " + here + ", and does not go with --erase");
        }
        var local = new LocalNodes(cluster.path(), file.clusterId(), folder);
        local.requireOwnCluster();
        boolean ownsFile = data == null || local.holdsOwnData();
        int stopped = local.stop(only.isEmpty() ? here : only, erase);
        if (erase) {
            if (ownsFile && file.seeds().stream().allMatch(seed -> here.contains(seed.name()))) {
                Files.move(cluster.path(), cluster.erasedPath(file.clusterId()), StandardCopyOption.REPLACE_EXISTING);
                Files.deleteIfExists(Authority.rootFile(cluster.path()));
                Files.deleteIfExists(Authority.keyFile(cluster.path()));
                Files.deleteIfExists(Authority.certificateFile(cluster.path()));
            }
        }
        console.result(
                "stopped " + stopped + " nodes" + (erase ? ", and erased the data of " + here.size() : ""),
                Map.of("stopped", stopped, "erased", erase));
        return Exit.OK;
    }
}
