package dev.tidepool.cli.command.upkeep;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.rollout.Halt;
import dev.tidepool.cli.rollout.Rollout;
import dev.tidepool.cli.rollout.RolloutFile;
import dev.tidepool.cli.rollout.Settings;
import dev.tidepool.cli.rollout.StepCommand;
import dev.tidepool.cli.rollout.Unit;
import dev.tidepool.cli.rollout.WayBack;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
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
                    + " It must restart those nodes. Each of them is then tested with real operations, if three other nodes run a good release.",
            "Two racks go first, then their zone, then each other zone. Each stage is watched, and its traffic is compared with that of the untouched nodes.",
            "Stops with 5 at the first failure."
        })
public final class RolloutCommand extends ClusterCommand {
    @Parameters(paramLabel = "COMMAND", description = "A program and its first arguments. No shell reads them.")
    private List<String> command = List.of();

    @Option(names = "--plan", description = "Print the steps, and change nothing.")
    private boolean plan;

    @Option(
            names = "--resume",
            description = "Go on with the recorded rollout, with its COMMAND and options unless others are given.")
    private boolean resume;

    @Option(names = "--back", description = "Run COMMAND for all that the recorded rollout has touched.")
    private boolean back;

    @Option(
            names = "--take-over",
            description =
                    "Give your word that the rollout or recovery which holds some nodes has ended, and left no restart pending.")
    private boolean takeOver;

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
            description = "How many more members each cell can lose during a step. Default: 1.")
    private @Nullable Integer slack;

    @Option(names = "--at-most", paramLabel = "N", description = "The most names in a step. Default: 1000.")
    private @Nullable Integer mostUnits;

    @Option(
            names = "--soak",
            paramLabel = "SECONDS",
            description = "How long a step's nodes must stay well before the next. Default: 10.")
    private @Nullable Integer soakSeconds;

    @Option(
            names = "--watch",
            paramLabel = "SECONDS",
            description = "How long a stage must stay well before the next. Default: 30 times --soak.")
    private @Nullable Integer watchSeconds;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long a step waits for slack, for COMMAND, and for its nodes. Default: 600 each.")
    private @Nullable Integer timeoutSeconds;

    @Option(
            names = "--record",
            paramLabel = "FILE",
            description =
                    "Where progress is kept. COMMAND's output goes to FILE.log. Default: beside the cluster file.")
    private @Nullable Path record;

    @Override
    public Integer call() throws IOException, InterruptedException {
        require(plan || resume || !command.isEmpty(), "give a command after `--`, or --plan");
        require(!(resume && back), "--resume does not go with --back, which goes on by itself where it stopped");
        Settings given = over(Settings.DEFAULT);
        require(given.slack() >= 0 && given.slack() <= 2, "--slack must be 0, 1 or 2");
        require(given.mostUnits() > 0 && given.timeoutSeconds() > 0, "--at-most and --timeout must be 1 or more");
        require(
                given.soakSeconds() >= 0 && (watchSeconds == null || watchSeconds >= 0),
                "--soak and --watch cannot be negative");
        Path path = record != null ? record.toAbsolutePath() : Path.of(cluster.path() + ".rollout");
        try (Operator operator = cluster.operator()) {
            return plan ? printPlan(operator, open(path)) : run(operator, path);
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

    private int printPlan(Operator operator, RolloutFile file) throws Halt {
        RolloutFile.Change change = changeOf(file);
        List<Rollout.PlannedStage> stages = back
                ? List.of(new Rollout.PlannedStage(
                        "back", 0, new WayBack(operator, change.settings(), file, console::note).plan()))
                : new Rollout(operator, change, file, console::note).plan();
        var text = new StringBuilder();
        var steps = new ArrayList<List<String>>();
        for (Rollout.PlannedStage stage : stages) {
            if (!back) {
                text.append(String.format(
                        Locale.ROOT,
                        "%s, after which changed nodes decide %.1f%% of the cells\n",
                        stage.name(),
                        100 * stage.shareDecided()));
            }
            for (List<String> step : stage.steps()) {
                steps.add(step);
                text.append(steps.size() + ": " + String.join(", ", step) + "\n");
            }
        }
        console.result(Words.count(steps.size(), "step") + ":\n" + text, Map.of("steps", steps, "stages", stages));
        return Exit.OK;
    }

    private int run(Operator operator, Path path) throws Halt, IOException, InterruptedException {
        require(Files.isWritable(path.resolveSibling(".")), "the record cannot be kept at " + path + "; give --record");
        try (var lock =
                FileChannel.open(Path.of(path + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            require(lock.tryLock() != null, "another rollout is running on " + path);
            RolloutFile file = open(path);
            RolloutFile.Change change = changeOf(file);
            require(!change.command().isEmpty(), "the record names no command: give it after `--`");
            if (takeOver) {
                operator.members();
                file.fence(operator).freeAll();
            }
            var program = new StepCommand(change.command(), Path.of(path + ".log"));
            int steps = back
                    ? new WayBack(operator, change.settings(), file, console::note).run(program)
                    : new Rollout(operator, change, file, console::note).run(program);
            console.result(
                    (back ? "went back in " : "the rollout is finished, after ") + Words.count(steps, "step"),
                    Map.of("finished", true, "steps", steps));
            return Exit.OK;
        }
    }

    private RolloutFile open(Path path) throws IOException {
        long clusterId = cluster.read().clusterId();
        if (resume || back) {
            RolloutFile file = RolloutFile.read(path, clusterId);
            require(by == null || by == file.by(), "--by differs from that of the recorded rollout");
            return file;
        }
        require(
                plan
                        || !Files.exists(path)
                        || !RolloutFile.read(path, clusterId).isUnderWay(),
                "a rollout is under way: add --resume or --back, or delete " + path + " to start afresh");
        return RolloutFile.fresh(path, clusterId, Objects.requireNonNullElse(by, Unit.Kind.NODE));
    }

    /** What is not given is as it was recorded. */
    private RolloutFile.Change changeOf(RolloutFile file) {
        RolloutFile.Change recorded =
                Objects.requireNonNullElse(file.change(), new RolloutFile.Change(List.of(), Settings.DEFAULT));
        return new RolloutFile.Change(command.isEmpty() ? recorded.command() : command, over(recorded.settings()));
    }

    private Settings over(Settings others) {
        return new Settings(
                Objects.requireNonNullElse(slack, others.slack()),
                Objects.requireNonNullElse(mostUnits, others.mostUnits()),
                Objects.requireNonNullElse(timeoutSeconds, others.timeoutSeconds()),
                Objects.requireNonNullElse(soakSeconds, others.soakSeconds()),
                watchSeconds != null ? watchSeconds : others.watchSeconds(),
                release != null || back ? release : others.release());
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new BadInputException(otherwise);
        }
    }
}
