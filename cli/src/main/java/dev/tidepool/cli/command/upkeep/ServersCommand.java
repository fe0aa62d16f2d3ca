package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.inventory.ServerPage;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "servers",
        header = "List the storage servers.",
        description = "With --json, each page of 1000 is one line.")
public final class ServersCommand extends ClusterCommand {
    @Override
    public Integer call() throws IOException {
        try (TidepoolClient client = cluster.client()) {
            for (String after = ""; after != null; ) {
                ServerPage page = client.inventory().servers(after).join();
                if (!page.answered()) {
                    throw new CommandFailure(
                            Exit.NOT_APPLIED,
                            page.refusal() != null
                                    ? page.refusal().sentence()
                                    : "no node answers; are the nodes running?");
                }
                console.lines(page.servers().stream().map(ServersCommand::line).toList(), page);
                after = page.next();
            }
        }
        return Exit.OK;
    }

    private static String line(ServerPage.Server server) {
        return server.name() + ": zone " + server.zone() + ", rack " + server.rack()
                + (server.barred() ? ", barred" : "")
                + switch (server.cordon()) {
                    case NONE -> "";
                    case CORDONED -> ", cordoned";
                    case EVACUATED -> ", to be evacuated";
                };
    }
}
