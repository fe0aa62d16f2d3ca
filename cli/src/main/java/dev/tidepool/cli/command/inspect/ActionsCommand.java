package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.server.history.RemarkLine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "actions", header = "Show what operators did last: who, when, and how it ended.")
public final class ActionsCommand extends LogCommand {
    @Parameters(arity = "0..1", paramLabel = "VOLUME", description = "Only the actions on this volume.")
    private @Nullable String volume;

    @Override
    public Integer call() throws IOException {
        checkInput(volume);
        try (Lookout lookout = openLookout()) {
            List<RemarkLine> actions = actions(lookout, volume);
            print(
                    actions.isEmpty() ? new Text().line("No action is on record.") : table(new Text(), actions),
                    Map.of("actions", actions));
            return Exit.OK;
        }
    }
}
