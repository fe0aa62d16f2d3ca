package dev.tidepool.cli.command;

import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.replay.Recording;
import dev.tidepool.cli.replay.ShareRecording;
import dev.tidepool.workload.format.History;
import dev.tidepool.workload.format.HistoryRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "merge",
        header = "Join the histories that `play` wrote, and give their clock error.",
        description = "Each history needs its .clock file beside it. Pass the error to `verify --clock-error-us`.")
public final class MergeCommand implements Callable<Integer> {
    @Mixin
    private final Console console = new Console();

    @Parameters(arity = "1..*", paramLabel = "PART", description = "The history of each machine.")
    private List<Path> parts = List.of();

    @Option(names = "--history", required = true, paramLabel = "FILE", description = "Where to write the whole.")
    private Path history = Path.of("");

    @Override
    public Integer call() throws IOException {
        Recording.checkWritable(history);
        long errorUs = ShareRecording.clockErrorUsOf(parts);
        List<HistoryRow> rows =
                parts.stream().flatMap(part -> History.read(part).stream()).toList();
        History.write(history, rows);
        console.result(
                "merged " + rows.size() + " operations; verify them with --clock-error-us " + errorUs,
                Map.of("operations", rows.size(), "clock_error_us", errorUs));
        return Exit.OK;
    }
}
