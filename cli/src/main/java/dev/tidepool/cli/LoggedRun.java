package dev.tidepool.cli;

import dev.tidepool.cli.admin.ActionLog;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

/** Runs a command, and has the cluster log it unless it only looks. So a new command is logged by default. */
final class LoggedRun {
    /** These change nothing, or start and stop processes, which have logs of their own. */
    private static final Set<String> UNLOGGED = Set.of(
            "up down init node agent status explain what-if history actions slowest servers claims list read watch follow changes address check get list-keys"
                    .split(" "));

    /** Their arguments hold users' data or another program's, either of which may be secret. */
    private static final Set<String> WITHOUT_ARGUMENTS = Set.of("put", "cas", "txn", "rollout");

    /** Leaves room in a remark for the user and the result. */
    private static final int MAX_CHARS = 800;

    private static final List<String> ENDS =
            List.of("ok", "refused", "bad input", "not applied", "unknown", "unhealthy");

    private LoggedRun() {}

    static int execute(ParseResult parsed, List<Class<?>> ownCommands) {
        ParseResult command = parsed.subcommand();
        boolean logged = command != null
                && !parsed.isUsageHelpRequested()
                && !command.isUsageHelpRequested()
                && ownCommands.contains(command.commandSpec().userObject().getClass())
                && !UNLOGGED.contains(command.commandSpec().name());
        if (!logged) {
            return new CommandLine.RunLast().execute(parsed);
        }
        long id = ThreadLocalRandom.current().nextLong();
        long startNs = System.nanoTime();
        if (!command.commandSpec().name().equals("promote")) {
            tell(command, id, startNs, "begun");
        }
        int exitCode = Exit.BROKEN;
        try {
            exitCode = new CommandLine.RunLast().execute(parsed);
        } catch (CommandLine.ExecutionException failure) {
            exitCode = Tidepool.explain(
                    failure.getCause() instanceof Exception cause ? cause : failure, errorsOf(command));
        } finally {
            if (!tell(command, id, startNs, endOf(command, exitCode))) {
                errorsOf(command).println("note: no node has logged the end of this command");
            }
        }
        return exitCode;
    }

    /** A bar is never refused: that exit code lists the volumes with no other copy. */
    private static String endOf(ParseResult command, int exitCode) {
        if (exitCode == Exit.REFUSED && command.commandSpec().name().equals("bar")) {
            return "ok, but some volumes have no other copy";
        }
        return exitCode < ENDS.size() ? ENDS.get(exitCode) : "failed";
    }

    /** False if the seeds were to be told, and none answered. A credential's holder is no operator. */
    private static boolean tell(ParseResult command, long id, long startNs, String state) {
        CommandLine.Model.CommandSpec spec = command.commandSpec();
        String volume = command.matchedPositionals().stream()
                .filter(each -> each.paramLabel().equals("VOLUME") && !each.isMultiValue())
                .map(each -> each.<String>getValue())
                .findFirst()
                .orElse("");
        String words = WITHOUT_ARGUMENTS.contains(spec.name())
                ? spec.name() + " " + volume
                : String.join(" ", command.originalArgs());
        String sudoer = System.getenv("SUDO_USER");
        String text = (sudoer == null ? "" : sudoer + " as ") + System.getProperty("user.name") + " ran "
                + (words.length() > MAX_CHARS ? words.substring(0, MAX_CHARS) + "..." : words.strip()) + ": " + state;
        try {
            var option = spec.findOption("--cluster");
            return option == null
                    || !(AccessFile.read(option.<Path>getValue()) instanceof ClusterFile cluster)
                    || ActionLog.tell(cluster, id, volume, startNs, text);
        } catch (IOException noCluster) {
            return true; // The command itself says what is wrong with the file.
        }
    }

    private static PrintWriter errorsOf(ParseResult command) {
        return command.commandSpec().commandLine().getErr();
    }
}
