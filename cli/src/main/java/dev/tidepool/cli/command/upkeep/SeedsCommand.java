package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.roster.RosterView;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
        name = "seeds",
        header = "Write the active nodes' addresses, and the removed nodes' names, into the cluster file.",
        description =
                "Run it after nodes were removed or changed their addresses, and copy the file to every node and Java client. One that has saved no addresses needs a seed that answers. A node that the file names as removed does not start.")
public final class SeedsCommand extends ClusterCommand {
    @Override
    public Integer call() throws IOException {
        try (Operator operator = cluster.operator()) {
            List<ClusterFile.Seed> seeds = Seeds.choose(operator.members(), List.of());
            List<String> removed = operator.fromRoster(RosterView::removedNodes);
            cluster.readToChange().withSeeds(seeds).withRemoved(removed).write(cluster.path());
            console.result(
                    "wrote " + seeds.size() + " seeds; copy " + cluster.path() + " to every node and Java client",
                    Map.of("seeds", seeds));
        }
        return Exit.OK;
    }
}
