package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterOption;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.rollout.Halt;
import dev.tidepool.cli.rollout.Rollout;
import dev.tidepool.cli.rollout.RolloutFile;
import dev.tidepool.cli.rollout.StepCommand;
import dev.tidepool.cli.rollout.Unit;
import dev.tidepool.topology.Words;
import dev.tidepool.workload.format.BadInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rollout",
        header = "Upgrade, restart or reboot every node, in steps that leave every cell slack.",
        customSynopsis = {
            "tidepool rollout [OPTIONS] -- COMMAND [ARGUMENT...]",
            "   or: tidepool rollout [OPTIONS] --plan"
        },
        description = {
            "Runs COMMAND for each step, with the step's names as further arguments, and TIDEPOOL_ROLLOUT set to forward or back."
                    + " It must restart those nodes. Each of them is then tested with real operations.",
            "Stops with 5 at the first failure."
        })
public final class RolloutCommand implements Callable<Integer> {
    @Mixin
    private final Console console = new Console();

    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Parameters(paramLabel = "COMMAND", description = "A program and its first arguments. No shell reads them.")
    private List<String> command = List.of();

    @Option(names = "--plan", description = "Print the steps, and change nothing.")
    private boolean plan;

    @Option(names = "--resume", description = "Go on with the recorded rollout, from the step that did not pass.")
    private boolean resume;

    @Option(names = "--back", description = "Run COMMAND for all that the recorded rollout has touched.")
    private boolean back;

    @Option(
            names = "--by",
            paramLabel = "node|machine",
            description = "What COMMAND is given the names of. Default: node.")
    private Unit.@Nullable Kind by;

    @Option(names = "--release", paramLabel = "VERSION", description = "What the nodes must return with.")
    private @Nullable String release;

    @Option(
            names = "--slack",
            paramLabel = "0|1|2",
            description = "How many more members each cell can lose during a step. Default: ${DEFAULT-VALUE}.")
    private int slack = 1;

    @Option(names = "--at-most", paramLabel = "N", description = "The most names in a step. Default: ${DEFAULT-VALUE}.")
    private int mostUnits = 1_000;

    @Option(
            names = "--soak",
            paramLabel = "SECONDS",
            description = "How long a step's nodes must stay well before the next. Default: ${DEFAULT-VALUE}.")
    private int soakSeconds = 10;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description =
                    "How long a step waits for slack, for COMMAND, and for its nodes. Default: ${DEFAULT-VALUE} each.")
    private int timeoutSeconds = 600;

    @Option(
            names = "--record",
            paramLabel = "FILE",
            description =
                    "Where progress is kept. COMMAND's output goes to FILE.log. Default: beside the cluster file.")
    private @Nullable Path record;

    @Override
    public Integer call() throws IOException, InterruptedException {
        require(plan || !command.isEmpty(), "give a command after `--`, or --plan");
        require(!(resume && back), "--resume does not go with --back, which goes on by itself where it stopped");
        require(slack >= 0 && slack <= 2, "--slack must be 0, 1 or 2");
        require(mostUnits > 0 && timeoutSeconds > 0, "--at-most and --timeout must be 1 or more");
        require(soakSeconds >= 0, "--soak cannot be negative");
        Path path = record != null ? record.toAbsolutePath() : Path.of(cluster.path() + ".rollout");
        try (Operator operator = cluster.operator()) {
            return plan ? printPlan(rollout(operator, path)) : run(operator, path);
        } catch (Halt halt) {
            console.result(
                    "STOPPED: " + halt.getMessage() + "."
                            + (plan || !Files.exists(path)
                                    ? ""
                                    : back
                                            ? "\nRun this again to go on."
                                            : "\nAdd --resume to go on, or --back to undo what was done."),
                    Map.of("finished", false, "reason", String.valueOf(halt.getMessage())));
            return Exit.UNHEALTHY;
        }
    }

    private int printPlan(Rollout rollout) throws Halt {
        List<List<String>> steps = rollout.plan();
        var text = new StringBuilder(Words.count(steps.size(), "step") + ":\n");
        for (int i = 0; i < steps.size(); i++) {
            text.append(i + 1)
                    .append(": ")
                    .append(String.join(", ", steps.get(i)))
                    .append('\n');
        }
        console.result(text.toString(), Map.of("steps", steps));
        return Exit.OK;
    }

    private int run(Operator operator, Path path) throws Halt, IOException, InterruptedException {
        try (var lock =
                FileChannel.open(Path.of(path + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            require(lock.tryLock() != null, "another rollout is running on " + path);
            int steps = rollout(operator, path).run(new StepCommand(command, Path.of(path + ".log")));
            console.result(
                    (back ? "went back in " : "the rollout is finished, after ") + Words.count(steps, "step"),
                    Map.of("finished", true, "steps", steps));
            return Exit.OK;
        }
    }

    private Rollout rollout(Operator operator, Path path) throws IOException {
        long clusterId = cluster.read().clusterId();
        RolloutFile file;
        if (resume || back) {
            file = RolloutFile.read(path, clusterId);
            require(by == null || by == file.by(), "--by differs from that of the recorded rollout");
        } else {
            require(
                    plan
                            || !Files.exists(path)
                            || !RolloutFile.read(path, clusterId).isUnderWay(),
                    "a rollout is under way: add --resume or --back, or delete " + path + " to start afresh");
            file = RolloutFile.fresh(path, clusterId, Objects.requireNonNullElse(by, Unit.Kind.NODE));
        }
        var settings = new Rollout.Settings(
                back, slack, mostUnits, Duration.ofSeconds(timeoutSeconds), Duration.ofSeconds(soakSeconds), release);
        return new Rollout(operator, settings, file, console::note);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new BadInputException(otherwise);
        }
    }
}
