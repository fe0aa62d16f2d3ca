package dev.tidepool.cli.command;

import dev.tidepool.cli.admin.Topology;
import dev.tidepool.csv.Node;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** Where a node is: from its row in a topology file, or spelled out. */
final class NodePlace {
    @Option(
            names = "--topology",
            paramLabel = "FILE",
            description = "A CSV file with this node's row: node,zone,rack,machine,address.")
    private Path topology = Path.of("");

    @ArgGroup(exclusive = false)
    private @Nullable Labels labels;

    Node rowOf(String name) {
        if (labels != null) {
            return new Node(name, labels.zone, labels.rack, labels.machine, labels.address);
        }
        return Topology.requireAddresses(topology, List.of(Node.readOne(topology, name)))
                .get(0);
    }

    static final class Labels {
        @Option(names = "--zone", required = true, paramLabel = "NAME", description = "Its zone.")
        private String zone = "";

        @Option(names = "--rack", required = true, paramLabel = "NAME", description = "Its rack in that zone.")
        private String rack = "";

        @Option(
                names = "--machine",
                required = true,
                paramLabel = "NAME",
                description = "Its machine, by a name that no other machine has.")
        private String machine = "";

        @Option(
                names = "--address",
                required = true,
                paramLabel = "HOST:PORT",
                description = "Where others reach it, over UDP.")
        private String address = "";
    }
}
