package dev.tidepool.cli.command;

import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.replay.Recording;
import dev.tidepool.cli.replay.Share;
import dev.tidepool.cli.replay.ShareRecording;
import dev.tidepool.client.rehearsal.Rehearsal;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.workload.format.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "play",
        header = "Play one machine's share of a workload on a running cluster.",
        description =
                "Run it on every machine with the same --start. It really changes the volumes, which must exist and "
                        + "be untouched. Beside run.csv it writes run.clock and run.network.csv.")
public final class PlayCommand extends ClusterCommand {
    @Parameters(paramLabel = "SHARE", description = "This machine's folder from `split`.")
    private Path folder = Path.of("");

    @Option(names = "--history", required = true, paramLabel = "FILE", description = "Where to write the history.")
    private Path history = Path.of("");

    @Option(
            names = "--start",
            required = true,
            paramLabel = "TIME",
            description = "The workload's time 0, such as 2030-01-31T12:00:00Z. Leave half a minute to get ready.")
    private Instant start = Instant.EPOCH;

    @Option(
            names = "--clock-node",
            required = true,
            paramLabel = "NODE",
            description = "The node whose clock all shares go by. It must answer before and after the events.")
    private String clockNode = "";

    @Option(names = "--census", description = "Also write run.health.csv. One machine is enough.")
    private boolean census;

    @Option(
            names = "--cells",
            paramLabel = "FILE",
            description = "Write where each volume's cell was before the start.")
    private @Nullable Path cells;

    @Option(names = "--no-rehearsal", description = "Start sooner, with cold code. The waits will be longer.")
    private boolean noRehearsal;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Recording.checkWritable(history);
        ClusterFile file = cluster.read();
        if (!file.testing()) {
            throw new BadInputException(
                    "a workload deposes primaries, so it plays only on a cluster founded with --testing");
        }
        var share = new Share(Workload.read(folder), file, console);
        if (!noRehearsal) {
            Rehearsal.once(Rehearsal.VOLUMES_FOR_A_SHARE).join();
        }
        ShareRecording result = share.play(new Share.Timing(start, clockNode), census, cells);
        result.write(history);
        Long errorUs = result.clockErrorUs();
        if (errorUs == null) {
            throw new CommandFailure(
                    Exit.UNHEALTHY,
                    "the history is written, but node " + clockNode
                            + " no longer tells the time, so its error is unknown");
        }
        console.result(
                "played " + result.rows().size() + " operations, on a clock within " + errorUs + " us",
                Map.of("operations", result.rows().size(), "clock_error_us", errorUs));
        return Exit.OK;
    }
}
