package dev.tidepool.cli.command;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.losses.Fate;
import dev.tidepool.cli.losses.Inquest;
import dev.tidepool.cli.replay.Recording;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "losses",
        header = "Say which cells a replay lost, and how.",
        description =
                "Reads what replay --trace-seats wrote. It exits with 1 if a cell has no quorum at the end, though it"
                        + " had one for 2 s since it was last whole, or if a swap ended it.")
public final class LossesCommand implements Callable<Integer> {
    private static final int CHANCE_MS = 2_000;
    private static final int NOT_PASSED = 1;

    private static final Comparator<Fate> WORST_FIRST = Comparator.comparing((Fate fate) -> !fate.isLost())
            .thenComparingInt(fate -> fate.isLost() ? 0 : fate.fewestSeats())
            .thenComparingLong(Fate::cell);

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "DIR", description = "The workload's folder.")
    private Path folder = Path.of("");

    @Parameters(index = "1", paramLabel = "FILE", description = "The history.")
    private Path history = Path.of("");

    @Option(
            names = "--show",
            paramLabel = "N",
            description = "Stories to tell, of lost cells and then of the closest calls (default: ${DEFAULT-VALUE}).")
    private int show = 3;

    @Override
    public Integer call() throws IOException {
        Path traces = Recording.beside(history, "seats");
        if (show < 0) {
            throw new BadInputException("--show must be 0 or more");
        }
        Workload workload = Workload.read(folder);
        var inquest = new Inquest(
                traces,
                workload.fleet().nodes().stream().map(node -> node.name()).toList(),
                workload.events().stream()
                        .filter(Fault.class::isInstance)
                        .map(Fault.class::cast)
                        .toList());
        Collection<Fate> fates = Files.exists(traces.resolve(Inquest.ORIGIN)) ? inquest.fates() : List.of();
        if (fates.isEmpty()) {
            throw new BadInputException(traces + " has no traces: replay with --trace-seats");
        }
        PrintWriter out = spec.commandLine().getOut();
        List<Fate> worst = fates.stream().sorted(WORST_FIRST).limit(show).toList();
        List<String> stories = worst.isEmpty() ? List.of() : inquest.stories(worst);
        for (int i = 0; i < worst.size(); i++) {
            out.printf("cell %016x%n%s%n", worst.get(i).cell(), stories.get(i));
        }
        boolean passed = judge(fates, out);
        out.flush();
        return passed ? Exit.OK : NOT_PASSED;
    }

    private static boolean judge(Collection<Fate> fates, PrintWriter out) {
        List<Fate> lost =
                fates.stream().filter(Fate::isLost).sorted(WORST_FIRST).toList();
        for (Fate fate : lost) {
            out.printf(
                    Locale.ROOT,
                    "cell %016x is lost%s. Its longest quorum was %.1f s since it last lost slack, and %.1f s since it was whole%n",
                    fate.cell(),
                    fate.isLostBySwap() ? " by a swap" : "",
                    fate.quorumSinceLossMs() / 1e3,
                    fate.quorumSinceWholeMs() / 1e3);
        }
        out.println("cells by the fewest seats that they had: "
                + fates.stream()
                        .collect(Collectors.groupingBy(Fate::fewestSeats, TreeMap::new, Collectors.counting())));
        long missed = lost.stream()
                .filter(fate -> fate.quorumSinceWholeMs() >= CHANCE_MS || fate.isLostBySwap())
                .count();
        out.printf(
                "%s: %s of %s cells are lost. %s had a quorum for 2 s since they were whole or were ended by a swap, and %s had one since they last lost slack%n",
                missed == 0 ? "PASS" : "FAIL",
                lost.size(),
                fates.size(),
                missed,
                lost.stream()
                        .filter(fate -> fate.quorumSinceLossMs() >= CHANCE_MS)
                        .count());
        return missed == 0;
    }
}
