package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvOutput;
import dev.tidepool.server.supervisor.Saved;
import dev.tidepool.server.supervisor.VolumeFolders;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "claims",
        header = "Print what a supervisor has saved, for `restore` and `recover`.",
        description = "It asks no node, and the agent may be running.")
public final class ClaimsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--server", required = true, paramLabel = "NAME", description = "This storage server.")
    private String server = "";

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its agent's folder.")
    private Path data = Path.of("");

    @Override
    public Integer call() throws IOException {
        var damaged = new ArrayList<IOException>();
        var folders = new VolumeFolders(data);
        List<Saved> all;
        try {
            all = folders.all(damaged::add);
        } catch (NoSuchFileException e) {
            throw new BadInputException("no agent with a driver has run in " + data, e);
        }
        var out = new CsvOutput(
                Path.of("the output"), spec.commandLine().getOut(), List.of(ClaimFiles.HEADER.split(",")));
        for (Saved saved : all) {
            out.write(
                    server,
                    saved.volume(),
                    saved.record().epoch(),
                    saved.record().primary(),
                    Objects.toString(saved.record().secondary(), ""),
                    Objects.toString(saved.mirror(), ""),
                    saved.whole() && folders.holdsBlocksOf(saved) ? saved.firstEpoch() : 0);
        }
        if (damaged.isEmpty()) {
            out.write(server, "", "", "", "", "", "");
        }
        out.flush();
        damaged.forEach(damage -> spec.commandLine().getErr().println("error: " + damage.getMessage()));
        return damaged.isEmpty() ? Exit.OK : Exit.BROKEN;
    }
}
