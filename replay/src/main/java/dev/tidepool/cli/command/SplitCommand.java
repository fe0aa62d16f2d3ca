package dev.tidepool.cli.command;

import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.replay.Splitter;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.workload.format.Workload;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "split",
        header = "Divide a workload among its machines, for `play`.",
        description =
                "Writes a small workload for each machine, with the operations of storage servers of its own rack. "
                        + "Faults other than forget are left out: make them in the real network, and on the real machines.")
public final class SplitCommand implements Callable<Integer> {
    @Mixin
    private final Console console = new Console();

    @Parameters(index = "0", paramLabel = "DIR", description = "The workload's folder.")
    private Path folder = Path.of("");

    @Parameters(index = "1", paramLabel = "SHARES", description = "Where to write a folder for each machine.")
    private Path destination = Path.of("");

    @Override
    public Integer call() {
        Map<String, Workload> shares = Splitter.split(Workload.read(folder));
        for (String machine : shares.keySet()) {
            if (!machine.matches("\\w[\\w.-]*")) {
                throw new BadInputException(
                        "machine '" + machine + "' cannot name a folder; use letters, digits and ._-");
            }
        }
        shares.forEach((machine, share) -> share.write(destination.resolve(machine)));
        console.result("wrote " + shares.size() + " shares in " + destination, Map.of("machines", shares.keySet()));
        return Exit.OK;
    }
}
