package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.testing.Slow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Slow
@Timeout(300)
class HistoryTest {
    @Test
    void changesAndActionsOutliveADeletionAndARestart(@TempDir Path folder) throws Exception {
        try (var yard = new Yard(folder)) {
            yard.ok("create v s1 s2");
            yard.ok("put v key secret --server s1 --epoch 1");
            yard.ok("credential issue server s2 --days 1 --out", folder);
            Run.of("promote", "v", "--server", "s2", "--epoch", 1, "--cluster", folder.resolve("s2.credential"))
                    .exitsWith(Exit.OK);
            yard.run("promote v --server s1 --epoch 1").exitsWith(Exit.REFUSED);
            yard.ok("delete v");
            yard.ok("down");
            yard.ok(Yard.UP);

            assertThat(yard.ok("history v"))
                    .containsPattern("create +1 +s1 +s2 +a program with the cluster file at 127")
                    .containsPattern("promote +2 +s2 +- +server s2 at 127")
                    .containsPattern("delete +2 +s2 +- +a program with the cluster file")
                    .doesNotContain("ran promote", "changes may be missing)");
            assertThat(yard.ok("actions"))
                    .containsSubsequence(
                            System.getProperty("user.name") + " ran create v",
                            "ran put v: ok",
                            "ran credential issue",
                            "ran promote v",
                            ": refused",
                            "ran delete v")
                    .doesNotContain("secret", "begun", "ran history");
            yard.run("history other").exitsWith(Exit.REFUSED);
        }
    }
}
