package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.roster.NodeRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "undrain", header = "Let drained nodes take replicas again.")
public final class UndrainCommand extends ClusterCommand {
    @Parameters(
            arity = "1..*",
            paramLabel = "NODE",
            description = "The nodes' names, or machine:NAME, rack:NAME or zone:NAME.")
    private List<String> names = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        try (Operator operator = cluster.operator()) {
            operator.setRole(operator.members().inParts(names), NodeRole.ACTIVE);
        }
        console.result("active again: " + String.join(", ", names), Map.of("nodes", names));
        return Exit.OK;
    }
}
