package dev.tidepool.cli.rollout;

import dev.tidepool.cli.admin.StopFence;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The operator's program. No shell comes between, so a name is always one argument.
 *
 * @param log takes its output. A pipe would be held open by any node that it starts
 */
public record StepCommand(List<String> words, Path log) {
    void run(List<String> names, boolean back, Duration timeout, StopFence fence) throws Halt, InterruptedException {
        var line = new ArrayList<>(words);
        line.addAll(names);
        ProcessBuilder builder = new ProcessBuilder(line)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        builder.environment().put("TIDEPOOL_ROLLOUT", back ? "back" : "forward");
        Process process;
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new Halt(String.valueOf(e.getMessage()));
        }
        // Even a command that fails may have asked for a reboot.
        fence.keepUntilRestart();
        // It is not killed, since half a step may be worse than a late one.
        if (!process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new Halt("the command still runs after " + timeout.toSeconds() + " s, as process " + process.pid()
                    + ". See that it has ended before you go on");
        }
        if (process.exitValue() != 0) {
            throw new Halt("the command exited with " + process.exitValue() + "; its output is in " + log);
        }
    }
}
