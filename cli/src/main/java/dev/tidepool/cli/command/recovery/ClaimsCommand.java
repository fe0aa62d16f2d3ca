package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvOutput;
import dev.tidepool.server.agent.Agent;
import dev.tidepool.supervisor.ClaimedCounts;
import dev.tidepool.supervisor.Saved;
import dev.tidepool.supervisor.VolumeFolders;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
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
        // First, so that no record below can be followed by a grant of those nodes.
        List<String> ignored = ClientInternals.ignoredNodesIn(Agent.locationsIn(data));
        Instant readAt = Instant.now();
        var damaged = new ArrayList<IOException>();
        var folders = new VolumeFolders(data);
        List<Saved> all;
        try {
            all = folders.all(damaged::add);
        } catch (NoSuchFileException e) {
            throw new BadInputException("no agent with a driver has run in " + data, e);
        }
        List<String> header = List.of(String.join(",", ClaimFiles.HEADER, ClaimFiles.IGNORES, ClaimFiles.COUNTS)
                .split(","));
        var out = new CsvOutput(Path.of("the output"), spec.commandLine().getOut(), header);
        Consumer<List<?>> row = fields -> out.write(Stream.concat(fields.stream(), Stream.generate(() -> ""))
                .limit(header.size())
                .toArray());
        for (Saved saved : all) {
            row.accept(List.of(
                    server,
                    saved.volume(),
                    saved.record().epoch(),
                    saved.record().primary(),
                    Objects.toString(saved.record().secondary(), ""),
                    Objects.toString(saved.mirror(), ""),
                    saved.whole() && folders.holdsBlocksOf(saved) ? saved.firstEpoch() : 0,
                    "",
                    countsOf(saved, folders, readAt, damaged)));
        }
        ignored.forEach(node -> row.accept(List.of(server, "", "", "", "", "", "", node)));
        if (damaged.isEmpty()) {
            row.accept(List.of(server));
        }
        out.flush();
        damaged.forEach(damage -> spec.commandLine().getErr().println("error: " + damage.getMessage()));
        return damaged.isEmpty() ? Exit.OK : Exit.BROKEN;
    }

    private String countsOf(Saved saved, VolumeFolders folders, Instant readAt, List<IOException> damaged) {
        try {
            ClaimedCounts counts = folders.countsOf(saved.volume(), readAt);
            // A disk that came out of the peer has the peer's counts.
            return counts.peer().equals(server) ? "" : counts.text();
        } catch (IOException e) {
            damaged.add(e);
            return "";
        }
    }
}
