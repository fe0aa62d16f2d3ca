package dev.tidepool.cli.command.inspect;

import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.server.history.LogQuery;
import dev.tidepool.server.history.RemarkLine;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "slowest", header = "Show the fleet's slowest promotes, with their rounds and each member's delay.")
public final class SlowestCommand extends LogCommand {
    @Parameters(arity = "0..1", paramLabel = "VOLUME", description = "Only the promotes of this volume.")
    private @Nullable String volume;

    @Override
    public Integer call() throws IOException {
        checkInput(volume);
        try (Lookout lookout = openLookout()) {
            List<RemarkLine> slowest =
                    remarks(lookout, LogQuery.Log.SLOW, volume, Comparator.comparingLong(RemarkLine::tookMs));
            Text text = slowest.isEmpty() ? new Text().line("No slow promote is on record.") : new Text();
            for (RemarkLine each : slowest) {
                text.line(Words.number(each.tookMs()) + " ms for " + each.volume() + " at " + each.time() + ", by "
                        + each.caller());
                List.of(each.text().split("; ", -1)).forEach(text::indented);
            }
            print(text, Map.of("promotes", slowest));
            return Exit.OK;
        }
    }
}
