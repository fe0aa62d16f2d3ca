package dev.tidepool.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeadStartTest {
    @TempDir
    Path folder;

    @Test
    void aRebootedNodeRunsAheadOfOtherThreadsOnlyForAWhile() throws Exception {
        assumeTrue(outputOf("nice", "-n", "-10", "nice").strip().equals("-10"), "priorities may be raised");
        try (var yard = new Yard(folder)) {
            yard.ok("down");
            yard.reboot(7);

            var alone = CompletableFuture.runAsync(() -> yard.run(Yard.UP + " --machine m7"));
            Yard.await("the head start", () -> raisedThreads("node-n7") == 1);
            raised("node-n7").forEach(thread -> outputOf("renice", "--priority", "0", "-p", thread));
            Yard.await("a raise that was undone", () -> raisedThreads("node-n7") == 1);
            alone.join();
            yard.ok(Yard.UP);

            Yard.await("its end", () -> raisedThreads("") == 0);
        }
    }

    private long raisedThreads(String name) {
        return raised(name).size();
    }

    private List<String> raised(String name) {
        return ProcessHandle.allProcesses()
                .filter(each -> each.info().commandLine().orElse("").contains(folder.toString()))
                .flatMap(each -> outputOf("ps", "-L", "-o", "nice=,tid=,comm=", "-p", Long.toString(each.pid()))
                        .lines())
                .map(line -> line.strip().split(" +", 3))
                .filter(thread -> thread[0].equals("-10") && thread[2].startsWith(name))
                .map(thread -> thread[1])
                .toList();
    }

    private static String outputOf(String... command) {
        try {
            return new String(
                    new ProcessBuilder(command).start().getInputStream().readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
