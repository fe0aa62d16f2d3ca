package dev.tidepool.sim;

import dev.tidepool.sim.world.Delay;
import dev.tidepool.sim.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code testing/simulator/run} runs. */
@Command(name = "testing/simulator/run", mixinStandardHelpOptions = true, scope = CommandLine.ScopeType.INHERIT)
public final class Simulate {
    private static final int MAX_FAILURES = 10;

    private Simulate() {}

    public static void main(String[] arguments) {
        System.exit(new Simulate().execute(arguments));
    }

    /** For a caller in another class loader. Longer durations may cost as many times longer, and nothing else. */
    public static int slowedBy(double factor, String[] arguments) {
        Delay.allowFor(factor);
        return new Simulate().execute(arguments);
    }

    private int execute(String[] arguments) {
        var line = new CommandLine(this).setCaseInsensitiveEnumValuesAllowed(true);
        line.getSubcommands().get("varied").setStopAtPositional(true);
        return line.execute(arguments);
    }

    @Command(description = "Runs a range of seeds, and exits with 1 if any breaks a promise.")
    int sweep(
            @Parameters(paramLabel = "LEVEL", description = "${COMPLETION-CANDIDATES}") Level level,
            @Parameters(paramLabel = "COUNT") long count,
            @Option(names = "--from", paramLabel = "SEED", defaultValue = "1") long firstSeed)
            throws InterruptedException {
        Sweep sweep = Sweep.run(level, firstSeed, count, MAX_FAILURES);
        sweep.reached().forEach((situation, times) -> System.out.printf("%,14d  %s%n", times, situation));
        sweep.failures().forEach((seed, failure) -> System.out.printf("seed %d: %.400s%n", seed, failure));
        if (sweep.failures().isEmpty()) {
            System.out.printf("Seeds %d to %d kept every promise.%n", firstSeed, firstSeed + count - 1);
        }
        return sweep.failures().isEmpty() ? 0 : 1;
    }

    @Command(description = "Runs one seed, and prints every message, fault and answer.")
    void trace(
            @Parameters(paramLabel = "LEVEL", description = "${COMPLETION-CANDIDATES}") Level level,
            @Parameters(paramLabel = "SEED") long seed) {
        level.run(new World(seed, System.out::println));
    }

    @Command(description = "Runs a sweep or a trace on a copy of the code whose durations are scaled at random.")
    int varied(
            @Parameters(index = "0", paramLabel = "DRAW", description = "Decides the factors.") long draw,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "COMMAND") String[] command)
            throws IOException, ReflectiveOperationException {
        var varied = new VariedDurations(draw);
        var product = new EditedProduct(Files.createDirectories(Path.of("target", "varied-" + draw)));
        System.out.println(
                "The factors are in " + Files.write(product.scratch().resolve("factors.txt"), varied.changes));
        if (!product.compile(varied.sources)) {
            return 1;
        }
        try (var loader = product.load()) {
            return (int) loader.loadClass(Simulate.class.getName())
                    .getMethod("slowedBy", double.class, String[].class)
                    .invoke(null, varied.largestFactor(), command);
        }
    }

    @Command(description = "Plants each known bug in a copy of the code, and exits with 1 if any goes unnoticed.")
    int planted(
            @Option(names = "--save-seeds", description = "Notes each catching seed, to be tried first next time.")
                    boolean save,
            @Option(
                            names = "--only",
                            paramLabel = "REGEX",
                            defaultValue = "",
                            description = "Plants only the bugs with this in their level or name.")
                    Pattern only,
            @Option(
                            names = "--effort",
                            paramLabel = "SHARE",
                            defaultValue = "1",
                            description = "Gives up on a bug after this share of the usual seeds.")
                    double effort)
            throws IOException, ReflectiveOperationException, InterruptedException, ExecutionException {
        var hunt = new Hunt();
        boolean caughtAll = hunt.run(
                PlantedBug.all().stream()
                        .filter(bug ->
                                only.matcher(bug.level() + " " + bug.name()).find())
                        .toList(),
                effort);
        if (save) {
            hunt.saveSeeds();
        }
        return caughtAll ? 0 : 1;
    }
}
