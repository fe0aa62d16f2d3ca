package dev.tidepool.cli;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.roster.NodeVersion;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** An operator's day, on a cluster from {@code up}. The tests that disturb the nodes come last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CommandsTest {
    @TempDir
    static Path folder;

    @BeforeAll
    static void up() {
        run("up --max-volumes 1000").exitsWith(Exit.OK);
    }

    @AfterAll
    static void down() {
        run("down --erase").exitsWith(Exit.OK);
        assertThat(folder.resolve("cluster")).doesNotExist();
        assertThat(folder.resolve("cluster.nodes")).isEmptyDirectory();
    }

    private static Run run(String line, Object... more) {
        return Run.of(Stream.of(line.split(" ", -1), more, new Object[] {"--cluster", folder.resolve("cluster")})
                .flatMap(Arrays::stream)
                .toArray());
    }

    @Test
    @Order(1)
    void aNewClusterHasNoUpgradeToHold() {
        assertThat(run("status").out()).contains("Versions: " + NodeVersion.OWN.release() + " on 9 nodes");
        run("upgrade hold").exitsWith(Exit.REFUSED);
        run("upgrade finish").exitsWith(Exit.OK);
        run("upgrade").exitsWith(Exit.BAD_INPUT);
    }

    @Test
    @Order(1)
    void aFailoverDeposesTheOldPrimary() {
        assertThat(run("create a s1 s2").exitsWith(Exit.OK)).isEqualTo("ok: epoch 1, primary s1, secondary s2");
        run("create a s3").exitsWith(Exit.REFUSED);
        run("promote a --server s2 --epoch 1").exitsWith(Exit.OK);
        assertThat(run("check a --server s1 --epoch 1").exitsWith(Exit.REFUSED))
                .isEqualTo("refused: epoch 2, primary s2, no secondary");
        run("promote a --server s1 --epoch 2").exitsWith(Exit.REFUSED);
        assertThat(run("explain a").exitsWith(Exit.OK)).contains(", epoch 2", "  primary: s2");
        assertThat(run("attach a s33 --server s2 --epoch 2").exitsWith(Exit.NOT_APPLIED))
                .startsWith("not-applied (no-such-server): no node in reach knows");
        run("attach a s3 --server s2 --epoch 2").exitsWith(Exit.OK);
        assertThat(run("read a --json").exitsWith(Exit.OK))
                .contains("\"outcome\":\"ok\"", "\"record\":{\"epoch\":3,\"primary\":\"s2\",\"secondary\":\"s3\"}");
    }

    @Test
    @Order(1)
    void onlyTrustCopyWritesTheSupervisorsKey() {
        run("create kept s1").exitsWith(Exit.OK);
        run("trust-copy kept s2 --accept-loss").exitsWith(Exit.BAD_INPUT);
        run("cas kept first-epoch 1").exitsWith(Exit.OK);
        run("cas kept last-served 1").exitsWith(Exit.BAD_INPUT);
        run("cas kept restored-from 1").exitsWith(Exit.BAD_INPUT);
        run("trust-copy kept s2").exitsWith(Exit.BAD_INPUT);

        assertThat(run("trust-copy kept s2 --accept-loss").exitsWith(Exit.OK)).endsWith("primary s2, no secondary");
        run("delete kept").exitsWith(Exit.OK);
    }

    @Test
    @Order(1)
    void aServerIsAddedSwitchedToBarredAndRemoved() throws IOException {
        Path csv = Files.writeString(folder.resolve("more.csv"), "server,zone,rack\nfar,nowhere,r9\n");
        assertThat(run("add-servers", csv).err()).contains("no node is in 1 zone of these servers: nowhere");
        run("create moved s1 far").exitsWith(Exit.OK);
        String switched = "epoch 3, primary far, secondary s1";
        assertThat(run("switchover moved --server s1 --epoch 1").exitsWith(Exit.OK))
                .endsWith(switched);
        assertThat(run("watch moved --epoch 1").exitsWith(Exit.OK)).isEqualTo(switched);
        assertThat(run("list --server far").exitsWith(Exit.OK)).isEqualTo("moved: " + switched);
        assertThat(run("what-if server:far --json").out()).contains("\"fail_over\":1,");
        run("list --server faar").exitsWith(Exit.BAD_INPUT);
        run("remove-server far").exitsWith(Exit.REFUSED);

        run("bar far").exitsWith(Exit.OK);
        run("promote moved --server far --epoch 3").exitsWith(Exit.REFUSED);
        assertThat(run("list --prefix mov --one-copy").out()).isEqualTo("moved: epoch 4, primary s1, no secondary");
        assertThat(run("servers").exitsWith(Exit.OK)).contains("far: zone nowhere, rack r9, barred");
        run("remove-server far").exitsWith(Exit.OK);
    }

    @Test
    @Order(1)
    void everyTokenExpiresAndAServersOnlyWhenItWasToldTo() {
        assertThat(expiryOf("token operator ops")).isCloseTo(Instant.now().plus(1, DAYS), within(1, HOURS));
        assertThat(expiryOf("token monitor page")).isCloseTo(Instant.now().plus(365, DAYS), within(1, HOURS));
        assertThat(expiryOf("token server s1 --days 90"))
                .isCloseTo(Instant.now().plus(90, DAYS), within(1, HOURS));
        run("token server s1").exitsWith(Exit.BAD_INPUT);
        assertThat(run("up").exitsWith(Exit.OK))
                .containsPattern("https://\\S+/#token=tp1.monitor.")
                .doesNotContain("http://");
    }

    private static Instant expiryOf(String command) {
        return Instant.ofEpochSecond(
                Long.parseLong(run(command).exitsWith(Exit.OK).split("\\.", -1)[3]));
    }

    @Test
    @Order(1)
    void aTransactionIsAllOrNothing() {
        run("create b s1 s2").exitsWith(Exit.OK);
        run("put b k one --server s1 --epoch 1").exitsWith(Exit.OK);
        run("cas b k two").exitsWith(Exit.REFUSED);
        run("cas b k two --expect one").exitsWith(Exit.OK);
        run("txn b --if k=two --if-primary s2 --put x=1 --delete k").exitsWith(Exit.REFUSED);
        assertThat(run("txn b --if k=two --get k --get x --put x=1 --delete k").exitsWith(Exit.OK))
                .endsWith("k = two\nx is absent");
        assertThat(run("get b x").exitsWith(Exit.OK)).endsWith("x = 1");
    }

    @Test
    @Order(1)
    void aReusedNameStartsAboveItsOldEpoch() {
        run("create c s1 s2").exitsWith(Exit.OK);
        run("delete c").exitsWith(Exit.OK);
        assertThat(run("read c").exitsWith(Exit.NOT_APPLIED)).contains("no-such-volume");
        assertThat(run("create c s3").exitsWith(Exit.OK)).startsWith("ok: epoch 3,");
    }

    @Test
    @Order(1)
    void aFileWithAnUnknownServerCreatesNothing() throws IOException {
        Path volumes = Files.writeString(folder.resolve("volumes.csv"), "volume,primary,secondary\nd,s1,s2\ne,new,\n");
        run("create --csv", volumes).exitsWith(Exit.NOT_APPLIED);
        run("create x nobody").exitsWith(Exit.NOT_APPLIED);
        run("add-servers", Files.writeString(folder.resolve("servers.csv"), "server,zone,rack\nnew,z1,r1\n"))
                .exitsWith(Exit.OK);
        assertThat(run("create --csv", volumes).exitsWith(Exit.OK)).startsWith("2 created, 0 existed");
        assertThat(run("create --csv", volumes).exitsWith(Exit.OK)).startsWith("0 created, 2 existed");
    }

    @Test
    @Order(1)
    void anEvacuationLastsUntilNoVolumeNamesTheRack() throws Exception {
        run(
                        "add-servers",
                        Files.writeString(
                                folder.resolve("old.csv"), "server,zone,rack,supervisor\nold,z1,r8,127.0.0.1:1\n"))
                .exitsWith(Exit.OK);
        run("create unmoved s1 old").exitsWith(Exit.OK);
        run("evacuate server:s1").exitsWith(Exit.REFUSED);
        Run impatient = run("evacuate rack:r8 --patience 0");
        impatient.exitsWith(Exit.UNKNOWN);
        assertThat(impatient.err()).contains("goes on, but old still has unmoved");
        assertThat(run("servers").exitsWith(Exit.OK)).contains("rack r8, to be evacuated");

        run("attach unmoved s2 --server s1 --epoch 1").exitsWith(Exit.OK);

        assertThat(run("evacuate rack:r8").exitsWith(Exit.OK)).contains("evacuated: old");
    }

    @Test
    @Order(1)
    void anEvacuationSeesACopyThatArrivesWhileItWaits() throws Exception {
        String servers = "server,zone,rack,supervisor\nfirst,z1,r7,127.0.0.1:2\nlast,z1,r7,127.0.0.1:3\n";
        run("add-servers", Files.writeString(folder.resolve("two.csv"), servers))
                .exitsWith(Exit.OK);
        run("create hopping s1 last").exitsWith(Exit.OK);
        assertThat(run("cordon rack:r7").exitsWith(Exit.OK)).contains("cordoned");
        var log = new StringWriter();
        var out = new PrintWriter(log);
        var evacuation = CompletableFuture.supplyAsync(
                () -> Tidepool.run(
                        out, out, "evacuate", "rack:r7", "--patience", "60", "--cluster", folder + "/cluster"),
                task -> new Thread(task).start());
        Yard.await("the wait", () -> log.toString().contains("last still has hopping"));

        run("attach hopping first --server s1 --epoch 1").exitsWith(Exit.OK);

        Yard.await("the next look", () -> evacuation.isDone() || log.toString().contains("first still has"));
        assertThat(log.toString()).doesNotContain("evacuated");
        run("attach hopping s2 --server s1 --epoch 2").exitsWith(Exit.OK);
        assertThat(evacuation.get()).isEqualTo(Exit.OK);
    }

    @Test
    @Order(1)
    void badInputHasItsOwnExitCode() {
        for (String line : List.of(
                "promote a --server s1",
                "promote a --server s1 --epoch 0",
                "txn a --put k",
                "read a --timeout 0",
                "create x s1 s1",
                "create x",
                "drain nobody",
                "drain rack:nowhere",
                "cordon s1",
                "evacuate rack:nowhere",
                "evacuate zone:z1",
                "repair maybe")) {
            run(line).exitsWith(Exit.BAD_INPUT);
        }
        Run.of("status", "--cluster", folder.resolve("missing")).exitsWith(Exit.BAD_INPUT);
    }

    @Test
    @Order(2)
    void aDrainedNodeHoldsNothing() {
        run("drain zone:z1").exitsWith(Exit.REFUSED);
        run("drain n1 n2 n3").exitsWith(Exit.REFUSED);
        run("drain n1").exitsWith(Exit.OK);
        assertThat(run("status").out()).containsPattern("n1 .* 0\n");
        run("undrain n1").exitsWith(Exit.OK);
    }

    @Test
    @Order(1)
    void anOperatorCanLook() {
        run("create seen s1 s2").exitsWith(Exit.OK);
        assertThat(run("status --from n2").out()).contains("as seen from n2", "can lose 3 more members");
        assertThat(run("explain seen").out()).contains("can commit", "primary: s1");
        run("explain unseen").exitsWith(Exit.REFUSED);
        run("what-if node:n1").exitsWith(Exit.OK);
        run("what-if node:n1 node:n2 node:n3 node:n4 node:n5 node:n6").exitsWith(Exit.UNHEALTHY);
        assertThat(run("vouch n1 --json").out()).contains("{\"n1\":\"DONE\"}");
        assertThat(run("vouch node:n1 --json").out()).contains("{\"n1\":\"DONE\"}");
        assertThat(run("vouch --standing show").out()).contains("is off");
        run("vouch --standing on").exitsWith(Exit.OK);
        assertThat(run("vouch --standing show").out()).contains("is on");
        assertThat(run("vouch --standing off").out()).contains("is off");
        for (String line : List.of(
                "what-if rack:typo",
                "what-if n1",
                "vouch n1 typo",
                "vouch rack:typo",
                "vouch",
                "vouch --standing yes",
                "status --seed n1=nowhere")) {
            run(line).exitsWith(Exit.BAD_INPUT);
        }
    }

    @Test
    @Order(3)
    void dataOutlivesDownAndUp() {
        run("create f s1 s2").exitsWith(Exit.OK);
        run("promote f --server s2 --epoch 1").exitsWith(Exit.OK);
        assertThat(run("down").exitsWith(Exit.OK)).isEqualTo("stopped 9 nodes");
        run("read f --timeout 0.3").exitsWith(Exit.NOT_APPLIED);
        run("up").exitsWith(Exit.OK);
        assertThat(run("read f").exitsWith(Exit.OK)).isEqualTo("ok: epoch 2, primary s2, no secondary");
    }
}
