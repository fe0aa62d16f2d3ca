package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.roster.RosterChange;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "repair",
        header = "Stop or start all repair and moves.",
        description = "Volumes are served either way. The setting survives restarts.")
public final class RepairCommand extends ClusterCommand {
    @Parameters(paramLabel = "stop|start", description = "What to do.")
    private Switch position = Switch.START;

    enum Switch {
        STOP,
        START
    }

    @Override
    public Integer call() throws IOException {
        boolean stopped = position == Switch.STOP;
        try (Operator operator = cluster.operator()) {
            operator.change(new RosterChange().stopRepair(stopped));
        }
        console.result(stopped ? "repair is stopped" : "repair is on", Map.of("repair_stopped", stopped));
        return Exit.OK;
    }
}
