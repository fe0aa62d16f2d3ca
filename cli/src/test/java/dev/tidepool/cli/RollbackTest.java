package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.Folders;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.testing.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A storage server's client outlives a cluster's return to older data. Its promote of v0 is not in that data. */
@Slow
class RollbackTest {
    @TempDir
    Path folder;

    @Test
    void aVouchForTheOldDataRaisesTheAlarmAndARestoreEndsTheRefusals() throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            forgetAPromote(yard);
            yard.ok("vouch --moved zone:z");
            yard.awaitOk("read v0");
            try (var client = open(yard)) {
                assertThat(client.blocking().read("v0"))
                        .isInstanceOfSatisfying(
                                Reply.NotApplied.class,
                                failed -> assertThat(failed.reason()).isEqualTo(Reply.Reason.ROLLED_BACK));
                Yard.await("the alarm", () -> yard.run("status").out().contains("ROLLED BACK"));
                yard.run("status").exitsWith(Exit.UNHEALTHY);

                yard.ok("backup", folder.resolve("backup"));
                yard.ok("delete v0");
                yard.ok("restore", folder.resolve("backup"), "--copies", plan());
                assertIsPrimaryInANewEra(client);
            }
        }
    }

    @Test
    void restoreAndRecoverNameALivingCellThatIsBehindTheClaimsOrTheBackup() throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            forgetAPromote(yard);
            yard.ok("vouch --moved zone:z");
            yard.awaitOk("list");
            yard.ok("backup", folder.resolve("after"));
            Path claims = Files.writeString(
                    folder.resolve("claims.csv"),
                    "server,volume,epoch,primary,secondary,mirror,first_epoch\ns2,v0,2,s2,,,1\n");

            assertThat(yard.run("restore --trust-records", folder.resolve("before"))
                            .exitsWith(Exit.UNKNOWN))
                    .contains("not restored: v0: its cell answers, but below");
            assertThat(yard.run("restore", folder.resolve("after"), "--claims", claims)
                            .exitsWith(Exit.UNKNOWN))
                    .contains("not restored: v0: its cell answers, but below");
            assertThat(yard.run("recover volumes --claims", claims).exitsWith(Exit.UNHEALTHY))
                    .contains("rolled back: v0");

            yard.awaitOk("promote v0 --server s2 --epoch 1");
            assertThat(yard.ok("restore", folder.resolve("before"), "--claims", claims))
                    .contains("1 exist");
            yard.ok("recover volumes --claims", claims);
        }
    }

    @Test
    void aRecoveryFromItIsNoRollback() throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            forgetAPromote(yard);
            yard.ok("recover catalog --accept-loss");
            yard.ok("recover volumes --copies", plan());
            try (var client = open(yard)) {
                assertIsPrimaryInANewEra(client);
            }
        }
    }

    private void forgetAPromote(Yard yard) throws IOException, InterruptedException {
        yard.createVolumes(1);
        yard.ok("down");
        Path nodes = folder.resolve("cluster.nodes");
        Folders.replace(folder.resolve("copy"), nodes);
        yard.ok(Yard.UP);
        yard.awaitOk("promote v0 --server s2 --epoch 1");
        try (var client = open(yard)) {
            assertThat(client.hold("v0").join()).isInstanceOf(Reply.Ok.class);
        }
        yard.ok("backup", folder.resolve("before"));
        yard.ok("down");
        Folders.replace(nodes, folder.resolve("copy"));
        yard.reboot();
        yard.ok(Yard.UP);
        Yard.await("advice", () -> yard.run("status").out().contains("tidepool recover catalog"));
    }

    private TidepoolClient open(Yard yard) throws IOException {
        return TidepoolClient.builder()
                .rehearse(false)
                .timeout(Duration.ofMinutes(1))
                .locationsFile(folder.resolve("locations"))
                .open(yard.file);
    }

    private Path plan() throws IOException {
        return Files.writeString(folder.resolve("plan.csv"), "volume,primary,secondary\nv0,s2,\n");
    }

    private static void assertIsPrimaryInANewEra(TidepoolClient client) {
        assertThat(client.blocking().read("v0")).isInstanceOfSatisfying(Reply.Ok.class, read -> {
            assertThat(read.record().primary()).isEqualTo("s2");
            assertThat(read.record().epoch()).isGreaterThan(1L << 50);
        });
    }
}
