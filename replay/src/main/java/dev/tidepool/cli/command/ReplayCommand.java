package dev.tidepool.cli.command;

import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.replay.Recording;
import dev.tidepool.cli.replay.Replay;
import dev.tidepool.workload.format.Workload;
import dev.tidepool.workload.report.Summary;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replay",
        header = "Play a workload on a test cluster, and write its history.",
        description =
                "Starts the workload's nodes as processes on this machine, creates its volumes, plays its events and "
                        + "stops the nodes. Beside run.csv it writes run.faults.csv and run.health.csv.")
public final class ReplayCommand implements Callable<Integer> {
    private static final long MAX_RETRY_SECONDS = 86_400;

    @Mixin
    private final Console console = new Console();

    @Mixin
    private final ScratchOption scratch = new ScratchOption();

    @Mixin
    private final UpgradeFromOption upgradeFrom = new UpgradeFromOption();

    @Parameters(paramLabel = "DIR", description = "The workload's folder.")
    private Path folder = Path.of("");

    @Option(names = "--history", required = true, paramLabel = "FILE", description = "Where to write the history.")
    private Path history = Path.of("");

    @Option(
            names = "--retry-seconds",
            paramLabel = "N",
            description = "How long an operation that is refused for overload is retried (default: ${DEFAULT-VALUE}).")
    private long retrySeconds = Replay.TIMEOUT.toSeconds();

    @Option(names = "--trace-seats", description = "Also write the folder run.seats, for the command losses.")
    private boolean traceSeats;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (retrySeconds < Replay.TIMEOUT.toSeconds() || retrySeconds > MAX_RETRY_SECONDS) {
            throw new CommandFailure(
                    Exit.BAD_INPUT,
                    "--retry-seconds must be from " + Replay.TIMEOUT.toSeconds() + " to " + MAX_RETRY_SECONDS);
        }
        Recording.checkWritable(history);
        var replay = new Replay(Workload.read(folder), console, Duration.ofSeconds(retrySeconds));
        if (traceSeats) {
            replay.traceSeatsIn(Recording.beside(history, "seats"));
        }
        Recording result = replay.run(scratch.folder(), history, upgradeFrom.release());
        var summary = new Summary(result.rows());
        console.result(summary.toString(), ReplayReport.of(summary, result));
        if (result.troubles() > 0) {
            throw new CommandFailure(
                    Exit.UNHEALTHY,
                    "the history is written, but a node exited by itself or a fault never took hold; see above");
        }
        return Exit.OK;
    }
}
