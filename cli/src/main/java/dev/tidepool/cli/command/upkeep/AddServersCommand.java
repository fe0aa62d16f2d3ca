package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.Server;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "add-servers",
        header = "Tell the cluster where storage servers are.",
        description =
                "A volume's cell is placed near its servers. A server that is known already is moved. It exits with 4 if a removed server returns while too many nodes are silent.")
public final class AddServersCommand extends ClusterCommand {
    @Parameters(
            paramLabel = "FILE",
            description =
                    "A CSV file: server,zone,rack, and for supervised servers a column supervisor with host:port.")
    private Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
        List<Server> servers = Server.read(file, console::note);
        RosterChange change = Topology.additionOf(List.of(), servers);
        Optional<String> doubt = Optional.empty();
        try (Operator operator = cluster.operator()) {
            List<NodeInfo> asked = operator.members().nodes();
            // Only a server that was removed has to reach every node. Those that miss it must fetch it before they
            // vote.
            List<String> unreached = operator.change(change);
            if (!unreached.isEmpty()) {
                console.note("these nodes did not answer, and still take a returning server for removed: "
                        + Words.some(unreached));
                doubt = operator.leaveNotices(List.of(), asked, unreached);
            }
            Topology.noteSitesWithoutNodes(operator, servers, console);
        }
        console.result(
                "added " + servers.size() + " servers"
                        + doubt.map(why ->
                                        "; one that was removed could still be refused, so `tidepool unbar` it: " + why)
                                .orElse(""),
                Map.of("servers", servers.size()));
        return doubt.isEmpty() ? Exit.OK : Exit.UNKNOWN;
    }
}
