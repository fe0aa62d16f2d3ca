package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.HealthSettings;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "hold",
        header = "Show or set how long repair waits for a silent rack or zone.",
        description =
                "Raise it before planned work on a rack; lower it when a rack is known to be dead. It applies at once, to present outages too, and survives restarts.")
public final class HoldCommand extends ClusterCommand {
    @Parameters(arity = "0..1", paramLabel = "SECONDS", description = "The new time. Less than 5 counts as 5.")
    private @Nullable Integer seconds;

    @Override
    public Integer call() throws IOException {
        if (seconds != null && seconds < 0) {
            throw new BadInputException("the time cannot be negative");
        }
        try (Operator operator = cluster.operator()) {
            if (seconds != null) {
                operator.change(new RosterChange().holdRepair(seconds));
            }
            long held = operator.setting(RosterView.HOLD_SECONDS, HealthSettings.DEFAULT.holdNs() / Scheduler.SECOND);
            console.result("repair waits " + held + " s for a silent rack or zone", Map.of("hold_seconds", held));
        }
        return Exit.OK;
    }
}
