package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.testing.Slow;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Slow
class WatchCommandTest {
    @Test
    void followPrintsOnlyItsOwnServersVolumes(@TempDir Path folder) throws Exception {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(1);
            yard.ok("credential issue server s2 --days 1 --out", folder);
            String credential = folder.resolve("s2.credential").toString();
            var lines = new StringWriter();
            var out = new PrintWriter(lines);
            assertThat(Tidepool.run(out, out, "follow", "s1", "--cluster", credential))
                    .isEqualTo(Exit.NOT_APPLIED);
            var exit = CompletableFuture.supplyAsync(
                    () -> Tidepool.run(out, out, "follow", "s2", "--cluster", credential),
                    task -> new Thread(task).start());
            Yard.await("the list", () -> lines.toString().contains("current"));
            assertThat(lines.toString()).containsSubsequence("held v0: epoch 1", "current");

            out.close();
            yard.ok("create new s2");
            assertThat(exit.get()).isEqualTo(Exit.OK);
        }
    }

    @Test
    void keysAreListedAndWatchedByPrefix(@TempDir Path folder) throws Exception {
        try (var yard = new Yard(folder)) {
            yard.ok("create v s1 s2 --key a/2=two --key a/1=one --key b=other");
            assertThat(yard.ok("list-keys v --prefix a/")).contains("epoch 1").endsWith("a/1 = one\na/2 = two");
            yard.run("list-keys none").exitsWith(Exit.NOT_APPLIED);
            var lines = new StringWriter();
            var exit = CompletableFuture.supplyAsync(
                    () -> Tidepool.run(
                            new PrintWriter(lines),
                            new PrintWriter(new StringWriter()),
                            "watch",
                            "v",
                            "--keys",
                            "a/",
                            "--cluster",
                            yard.file.toString()),
                    task -> new Thread(task).start());
            Yard.await("the first keys", () -> lines.toString().contains("a/2"));
            yard.ok("cas v c unrelated");
            yard.ok("cas v a/3 three");
            Yard.await("the new key", () -> lines.toString().contains("a/3"));
            yard.ok("delete v");
            assertThat(exit.get()).isEqualTo(Exit.NOT_APPLIED);
            assertThat(lines).hasToString("ok\na/1 = one\na/2 = two\nok\na/1 = one\na/2 = two\na/3 = three\n");
        }
    }

    @Test
    void followSaysThatAServerIsMisspelt(@TempDir Path folder) throws Exception {
        try (var yard = new Yard(folder)) {
            yard.run("follow s22").exitsWith(Exit.NOT_APPLIED);
        }
    }

    @Test
    void saysWhenItIsRefusedTakesANewCredentialAndEndsWithItsReader(@TempDir Path folder) throws Exception {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(1);
            yard.ok("credential issue reader hosts --prefix= --days 1 --out", folder);
            var err = new StringWriter();
            var records = new StringWriter();
            var out = new PrintWriter(records);
            String credential = folder.resolve("hosts.credential").toString();
            var exit = CompletableFuture.supplyAsync(
                    () -> Tidepool.run(out, new PrintWriter(err), "watch", "v0", "--cluster", credential),
                    task -> new Thread(task).start());
            Yard.await("the first record", () -> records.toString().contains("epoch 1"));

            yard.ok("credential revoke reader hosts");
            Yard.await("the refusal", () -> err.toString().contains("credential-revoked"));
            yard.ok("credential issue reader hosts --prefix= --days 1 --out", folder);
            Yard.await("the new credential", () -> err.toString().contains("again"));

            out.close();
            yard.ok("promote v0 --server s2 --epoch 1");
            assertThat(exit.get()).isEqualTo(Exit.OK);
        }
    }
}
