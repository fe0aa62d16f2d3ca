package dev.tidepool.bench;

import dev.tidepool.bench.Options.SystemName;
import dev.tidepool.bench.contender.Contender;
import dev.tidepool.bench.contender.FloorContender;
import dev.tidepool.bench.contender.TidepoolContender;
import dev.tidepool.bench.host.Cleanup;
import dev.tidepool.bench.host.Cores;
import dev.tidepool.bench.host.Processes;
import dev.tidepool.bench.peer.EtcdContender;
import dev.tidepool.bench.peer.ZooKeeperContender;
import dev.tidepool.bench.plan.Case;
import dev.tidepool.bench.plan.Plan;
import dev.tidepool.bench.plan.Staircase;
import dev.tidepool.bench.report.Plot;
import dev.tidepool.bench.report.Results;
import dev.tidepool.bench.report.Scorecard;
import dev.tidepool.bench.report.Timeline;
import dev.tidepool.csv.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lets the systems take turns at the same cases, on the same cores and disk, and reports every run. */
@Command(
        name = "bench/run",
        sortOptions = false,
        description =
                "Plays the same storm on Tidepool, etcd, ZooKeeper and the floor. Start it under taskset to choose the cores.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:every run ended, and every answer was right",
            "1:a run broke down, or an answer was wrong",
            "2:bad input"
        })
public final class Bench implements Callable<Integer> {
    @Mixin
    private final Options options = new Options();

    private final Path home = Path.of(System.getProperty("tidepool.home", "."));
    private final long startNs = System.nanoTime();

    public static void main(String[] args) {
        System.exit(new CommandLine(new Bench())
                .setExecutionExceptionHandler((problem, command, parsed) -> {
                    System.err.println(
                            "bench: " + (problem instanceof BadInputException ? problem.getMessage() : problem));
                    return problem instanceof BadInputException
                            ? CommandLine.ExitCode.USAGE
                            : CommandLine.ExitCode.SOFTWARE;
                })
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (options.plot != null) {
            System.out.print(Plot.svg(Timeline.read(options.plot)));
            return CommandLine.ExitCode.OK;
        }
        options.check();
        Map<SystemName, Contender> contenders = contenders();
        if (Files.getFileStore(Files.createDirectories(options.scratch)).type().equals("tmpfs")) {
            throw new BadInputException(
                    options.scratch + " is in memory, where syncs cost nothing; name a disk with --scratch");
        }
        Files.createDirectories(options.out);
        Path scratch = Files.createTempDirectory(options.scratch.toAbsolutePath(), "tidepool-bench");
        var results = new Results(this::log);
        try (var cleanup = Cleanup.ofFolder(scratch)) {
            Plan plan = plan(scratch);
            for (int run = 1; run <= options.runs; run++) {
                for (var contender : contenders.entrySet()) {
                    log("run " + run + " of " + options.runs + ": " + contender.getKey());
                    takeTurn(
                            contender.getValue(),
                            plan,
                            scratch.resolve("turn"),
                            results.scorecard(contender.getKey().toString(), run));
                    results.write(options.out);
                }
            }
            String summary = heading(plan) + results.summary(options.runs);
            Files.writeString(options.out.resolve("summary.txt"), summary);
            System.out.print(summary);
        }
        return results.hasProblems() ? CommandLine.ExitCode.SOFTWARE : CommandLine.ExitCode.OK;
    }

    /** A system that breaks down costs only its own turn. */
    private static void takeTurn(Contender contender, Plan plan, Path folder, Scorecard card)
            throws InterruptedException {
        try (var cleanup = Cleanup.ofFolder(folder)) {
            Files.createDirectory(folder);
            Processes.run(
                    "sync", "--file-system", folder); // What the last system left unwritten must not slow this one.
            contender.run(plan, folder, card);
        } catch (IOException | RuntimeException e) {
            card.problem(e.toString());
        }
    }

    private Map<SystemName, Contender> contenders() throws IOException, InterruptedException {
        var names = new LinkedHashSet<>(options.systems);
        if (options.baseline != null) {
            names.add(SystemName.BASELINE);
        }
        Map<SystemName, Contender> contenders = new LinkedHashMap<>();
        for (SystemName name : names) {
            contenders.put(name, contender(name));
        }
        contenders.values().removeIf(contender -> options.cases.stream().noneMatch(contender::plays));
        if (contenders.isEmpty()) {
            throw new BadInputException("none of " + names + " plays any of " + options.cases);
        }
        return contenders;
    }

    private Contender contender(SystemName name) throws IOException, InterruptedException {
        return switch (name) {
            case FLOOR -> new FloorContender(home.resolve("bench/target/floor"), true);
            case FLOOR_UNBATCHED -> new FloorContender(home.resolve("bench/target/floor"), false);
            case ETCD -> new EtcdContender(options.etcd, 0);
            case ETCD_PINNED -> new EtcdContender(options.etcd, options.etcdCores);
            case ZOOKEEPER -> new ZooKeeperContender(options.zooKeeperJava, options.zooKeeperCores);
            case BASELINE ->
                new TidepoolContender(
                        Objects.requireNonNull(options.baseline)
                                .toAbsolutePath()
                                .resolve("tidepool"),
                        false,
                        null);
            case TIDEPOOL -> new TidepoolContender(home.resolve("tidepool"), true, options.upgradeFrom);
        };
    }

    private Plan plan(Path scratch) throws IOException, InterruptedException {
        Map<String, Path> folders = new HashMap<>();
        for (Case measured : options.cases) {
            String name = measured.workloadName();
            if (!name.isEmpty() && !folders.containsKey(name)) {
                folders.put(
                        name, options.workload != null ? options.workload : generate(measured, scratch.resolve(name)));
            }
        }
        var staircase = new Staircase(options.rates.stream().distinct().sorted().toList(), options.holdSeconds);
        return Plan.read(options.cases.stream().distinct().toList(), folders, staircase, options.replicas);
    }

    private Path generate(Case measured, Path folder) throws IOException, InterruptedException {
        var command =
                new ArrayList<Object>(List.of(home.resolve("tidepool"), "workload", measured.workloadName(), folder));
        for (String option : measured.workloadOptions(options.small)) {
            if (options.sizes.stream().map(Bench::nameOf).noneMatch(nameOf(option)::equals)) {
                command.add(option);
            }
        }
        if (!options.small) {
            command.add("--full");
        }
        command.addAll(options.sizes);
        log(Processes.run(command.toArray()).strip());
        return folder;
    }

    private static String nameOf(String option) {
        return option.replaceFirst("=.*", "");
    }

    private String heading(Plan plan) throws IOException {
        String sizes = plan.workloads().values().stream()
                .map(workload -> workload.volumes().size() + " volumes, "
                        + workload.fleet().nodes().size() + " nodes, ")
                .distinct()
                .sorted()
                .collect(Collectors.joining("or "));
        return sizes + Cores.allowed().count() + " cores, Java "
                + Runtime.version().feature() + ", " + elapsedSeconds() + " s. Each cell lists the runs in order.\n";
    }

    private long elapsedSeconds() {
        return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs);
    }

    private void log(String line) {
        System.err.println("[" + elapsedSeconds() + " s] " + line);
    }
}
