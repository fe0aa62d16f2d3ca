package dev.tidepool.cli;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.testing.Slow;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Slow
class KeysWaitTest {
    @Test
    void aStepWaitsThroughATimeInWhichNoNodeAnswers(@TempDir Path folder) throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            Path operators = Files.copy(yard.file, folder.resolve("operator"));
            Run.of("keys", "add", "--cluster", operators).exitsWith(Exit.OK);
            var waiting = CompletableFuture.supplyAsync(
                    () -> Run.of("keys", "activate", "--wait", "600", "--cluster", operators));
            Run.of("keys", "status", "--wait", "5", "--cluster", operators).exitsWith(Exit.UNHEALTHY);

            yard.ok("down");
            for (int i = 0; i < 2; i++) {
                Run.of("keys", "status", "--cluster", operators).exitsWith(Exit.NOT_APPLIED);
            }
            ClusterFile.read(operators).write(yard.file);
            yard.start(1, 2, 3, 4, 5, 6, 7);
            waiting.join().exitsWith(Exit.OK);
        }
    }
}
