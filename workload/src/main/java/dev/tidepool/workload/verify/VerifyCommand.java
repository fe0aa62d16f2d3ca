package dev.tidepool.workload.verify;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.workload.format.History;
import dev.tidepool.workload.format.Workload;
import dev.tidepool.workload.report.Summary;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidepool verify DIR FILE}. */
@Command(
        name = "verify",
        description = "Judge a history: linearizability, the epoch promises, and that it records the workload.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {"0:every promise was kept", "1:a promise was broken, or could not be decided", "2:bad input"})
public final class VerifyCommand implements Callable<Integer> {
    private static final int NOT_PASSED = 1;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "DIR", description = "The workload's folder.")
    private Path folder = Path.of("");

    @Parameters(
            index = "1",
            arity = "1..*",
            paramLabel = "FILE",
            description = "The history, or its parts from several machines.")
    private List<Path> files = List.of();

    @Option(
            names = "--clock-error-us",
            paramLabel = "US",
            description = "For a history from several machines: how far any clock may have been from the true time.")
    private long clockErrorUs;

    @Option(names = "--answers-only", description = "Judge the answers without matching the rows to events.csv.")
    private boolean answersOnly;

    @Option(
            names = "--search-budget",
            paramLabel = "N",
            description = "Backtracking allowed for one key before it is undecided (default: ${DEFAULT-VALUE}).")
    private long searchBudget = Verifier.DEFAULT_SEARCH_BUDGET;

    @Option(names = "--show", paramLabel = "N", description = "Findings to print in full (default: ${DEFAULT-VALUE}).")
    private int show = 10;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    @Override
    public Integer call() {
        try {
            return verify(spec.commandLine().getOut());
        } catch (BadInputException e) {
            spec.commandLine().getErr().println("error: " + e.getMessage());
            return CommandLine.ExitCode.USAGE;
        }
    }

    private int verify(PrintWriter out) {
        if (clockErrorUs < 0 || clockErrorUs > Integer.MAX_VALUE || searchBudget < 0 || show < 0) {
            throw new BadInputException("--clock-error-us must be from 0 to " + Integer.MAX_VALUE
                    + ", and --search-budget and --show 0 or more");
        }
        Workload workload = Workload.read(folder);
        List<Entry> entries = new ArrayList<>();
        files.forEach(file -> History.read(file, (row, line) -> entries.add(new Entry(row, line, clockErrorUs))));
        out.println(new Summary(entries.stream().map(Entry::row).toList()));
        out.flush();

        var verifier = new Verifier(clockErrorUs, searchBudget);
        List<Finding> findings = answersOnly
                ? verifier.answerFindings(workload.volumes(), Verifier.byVolume(entries))
                : verifier.verifyEntries(workload, entries);
        findings.stream().limit(show).forEach(finding -> out.println(finding + "\n"));
        long undecided = findings.stream()
                .filter(finding -> finding.kind() == Finding.Kind.UNDECIDED)
                .count();
        if (findings.isEmpty()) {
            out.println("PASS: every promise was kept in " + entries.size() + " operations");
        } else if (undecided == findings.size()) {
            out.println("UNDECIDED: no promise was found broken, but " + undecided + " volume(s) could not be judged");
        } else {
            out.println("FAIL: " + findings.size() + " finding(s)"
                    + (findings.size() > show ? ", of which " + show + " are shown" : ""));
        }
        out.flush();
        return findings.isEmpty() ? CommandLine.ExitCode.OK : NOT_PASSED;
    }
}
