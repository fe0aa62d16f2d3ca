package dev.tidepool.workload.generate;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.workload.format.Event;
import dev.tidepool.workload.format.Workload;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidepool workload NAME DIR}. */
@Command(
        name = "workload",
        description = "Write one of the named workloads into a folder.",
        sortOptions = false,
        abbreviateSynopsis = true,
        modelTransformer = WorkloadCommand.ListWorkloads.class)
public final class WorkloadCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "NAME", description = "One of the workloads below.")
    private String name = "";

    @Parameters(index = "1", paramLabel = "DIR", description = "Created if need be. Its four CSV files are replaced.")
    private Path folder = Path.of("");

    @Mixin
    private Settings settings = new Settings();

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    static final class ListWorkloads implements IModelTransformer {
        @Override
        public CommandSpec transform(CommandSpec command) {
            command.usageMessage()
                    .width(100)
                    .footerHeading("Workloads:%n")
                    .footer(Scenario.table().split("\n", -1));
            return command;
        }
    }

    public static List<String> names() {
        return Scenario.ALL.stream().map(Scenario::name).toList();
    }

    /** A named workload in memory, with options as on the command line: {@code generate("storm", "--nodes", "9")}. */
    public static Workload generate(String name, String... options) {
        return Scenario.named(name).generate(CommandLine.populateCommand(new Settings(), options));
    }

    @Override
    public Integer call() {
        try {
            Workload workload = Scenario.named(name).generate(settings);
            workload.write(folder);
            describe(workload, spec.commandLine().getOut());
            return CommandLine.ExitCode.OK;
        } catch (BadInputException e) {
            spec.commandLine().getErr().println("error: " + e.getMessage());
            return CommandLine.ExitCode.USAGE;
        }
    }

    private void describe(Workload workload, PrintWriter out) {
        out.printf(
                Locale.ROOT,
                "%s: %,d nodes, %,d servers, %,d volumes; %,d operations and %,d faults over %.1f s%n",
                folder,
                workload.fleet().nodes().size(),
                workload.fleet().servers().size(),
                workload.volumes().size(),
                workload.operations().size(),
                workload.faults().size(),
                workload.events().stream().mapToDouble(Event::atMs).max().orElse(0) / 1000);
        out.flush();
    }
}
