package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.supervisor.Saved;
import dev.tidepool.supervisor.Trash;
import dev.tidepool.supervisor.VolumeFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command for the trash of the storage server on which it runs. It asks no node. */
public abstract class TrashCommand implements Callable<Integer> {
    @Mixin
    final Console console = new Console();

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The agent's folder.")
    private Path data = Path.of("");

    Trash trash() {
        if (!Files.isDirectory(data.resolve("volumes"))) {
            throw new BadInputException("no agent with a driver has run in " + data);
        }
        return new Trash(new VolumeFolders(data), Duration.ZERO, Clock.systemUTC());
    }

    @Command(
            name = "trash",
            header = "List the blocks that this storage server has put aside.",
            description =
                    "They are of volumes that were deleted, and of copies that were replaced or moved. The oldest come first.")
    public static final class Show extends TrashCommand {
        @Override
        public Integer call() throws IOException {
            List<Trash.Entry> entries = trash().entries();
            console.lines(
                    entries.stream().map(Show::line).toList(),
                    Map.of("entries", entries.stream().map(Show::json).toList()));
            return Exit.OK;
        }

        private static String line(Trash.Entry entry) {
            Saved state = entry.state();
            String origin = state == null
                    ? "with no state"
                    : "of " + state.volume()
                            + (state.partial() ? ", partial" : ", last whole in epoch " + state.lastWhole());
            return entry.name() + ": " + (entry.bytes() >> 20) + " MiB " + origin;
        }

        private static Map<String, Object> json(Trash.Entry entry) {
            var fields = new LinkedHashMap<String, Object>();
            fields.put("entry", entry.name());
            fields.put("since", entry.since().toString());
            fields.put("bytes", entry.bytes());
            Saved state = entry.state();
            if (state != null) {
                fields.put("volume", state.volume());
                fields.put("last_whole", state.lastWhole());
                fields.put("partial", state.partial());
            }
            return fields;
        }
    }

    @Command(
            name = "take-back",
            header = "Make blocks in the trash this storage server's copy of a volume.",
            description =
                    "Stop its agent first. The copy that it has now goes to the trash. Nothing is served from those blocks until `trust-copy`.")
    public static final class TakeBack extends TrashCommand {
        @Parameters(index = "0", paramLabel = "ENTRY", description = "As `trash` lists it.")
        private String entry = "";

        @Parameters(index = "1", paramLabel = "VOLUME", description = "The volume that it was of, or a new one.")
        private String volume = "";

        @Override
        public Integer call() throws IOException {
            try {
                trash().takeBack(entry, volume);
            } catch (IllegalArgumentException e) {
                throw new BadInputException(String.valueOf(e.getMessage()), e);
            }
            console.result(
                    "taken back. Unless " + volume
                            + " exists, create it on this server alone. Then give it to this server with trust-copy, and start the agent",
                    Map.of("entry", entry, "volume", volume));
            return Exit.OK;
        }
    }
}
