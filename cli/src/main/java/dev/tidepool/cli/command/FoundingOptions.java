package dev.tidepool.cli.command;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.Console;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.transport.ClusterFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What is chosen once, when a cluster is founded. */
final class FoundingOptions {
    @Option(names = "--servers", paramLabel = "FILE", description = "The storage servers, as CSV: server,zone,rack.")
    private @Nullable Path serversFile;

    @Option(
            names = "--max-volumes",
            paramLabel = "N",
            description = "How many volumes to size the catalog for. Default: 20000000 for init, and 2000000 for up.")
    private @Nullable Integer maxVolumes;

    @Option(names = "--testing", description = "Let the nodes obey fault controls. Never use this in production.")
    private boolean testing;

    @Option(
            names = "--tls-names",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Domains and address ranges of later nodes, such as tidepool.example.com,10.1.0.0/16. The certificate authority can sign only for these and for the first nodes' hosts.")
    private List<String> tlsNames = List.of();

    List<String> tlsNames(List<Node> nodes) {
        return BadInput.guard(() ->
                Authority.namesFor(tlsNames, nodes.stream().map(Node::address).toList()));
    }

    List<Server> servers(List<Server> otherwise, Console console) {
        return serversFile == null ? otherwise : Server.read(serversFile, console::note);
    }

    ClusterFile newCluster(List<Node> nodes, int defaultVolumes) {
        int volumes = Objects.requireNonNullElse(maxVolumes, defaultVolumes);
        if (volumes < 1) {
            throw new BadInputException("--max-volumes must be at least 1");
        }
        return ClusterFile.generate(Shards.countFor(volumes), testing, Topology.seedsOf(nodes));
    }
}
