package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.Server;
import dev.tidepool.roster.RosterChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "add-servers",
        header = "Tell the cluster where storage servers are.",
        description = "A volume's cell is placed near its servers. A server that is known already is moved.")
public final class AddServersCommand extends ClusterCommand {
    @Parameters(
            paramLabel = "FILE",
            description =
                    "A CSV file: server,zone,rack, and for supervised servers a column supervisor with host:port.")
    private Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
        List<Server> servers = Server.read(file);
        RosterChange change = Topology.additionOf(List.of(), servers);
        try (Operator operator = cluster.operator()) {
            operator.change(change);
            Topology.noteSitesWithoutNodes(operator, servers, console);
        }
        console.result("added " + servers.size() + " servers", Map.of("servers", servers.size()));
        return Exit.OK;
    }
}
