package dev.tidepool.cli.local;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.roster.NodeVersion;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The release that a test cluster runs first. Its own launcher starts the nodes, so they get its JVM flags. */
public record EarlierRelease(Path launcher) {
    /** Builds the checkout, if it is not built. */
    public static EarlierRelease in(Path checkout) throws IOException, InterruptedException {
        Path launcher = checkout.toAbsolutePath().resolve("tidepool");
        if (!Files.isRegularFile(launcher) || !Files.isExecutable(launcher)) {
            throw new BadInputException(checkout + " is no checkout of Tidepool: it has no program named tidepool");
        }
        Process process = new ProcessBuilder(launcher.toString(), "--version")
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .start();
        String said = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (process.waitFor() != 0) {
            throw new BadInputException(launcher + " does not run: " + said);
        }
        if (said.endsWith("tidepool " + NodeVersion.OWN.release())) {
            throw new BadInputException(
                    checkout + " has release " + NodeVersion.OWN.release() + ", not an earlier one");
        }
        return new EarlierRelease(launcher);
    }

    /** Keeps the node's arguments and heap size. */
    void replaceProgram(ProcessBuilder node, NodeJvm jvm) {
        List<String> program = node.command().subList(0, node.command().indexOf("node"));
        program.clear();
        program.add(launcher.toString());
        node.environment().put("TIDEPOOL_JAVA_OPTS", "-Xmx" + jvm.heapMiB() + "m");
    }
}
