package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.testing.Slow;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two tenants on a cluster of processes, with credentials that are bound to their prefixes. */
@Slow
class TenantsTest {
    @Test
    void aTenantProvisionsAndReadsOnlyUnderItsPrefix(@TempDir Path folder) throws IOException {
        try (var yard = new Yard(folder)) {
            yard.run("credential issue reader hosts --days 1 --out", folder).exitsWith(Exit.BAD_INPUT);
            yard.run("token reader hosts").exitsWith(Exit.BAD_INPUT);
            yard.run("credential issue server s1 --days 1 --prefix a/ --out", folder)
                    .exitsWith(Exit.BAD_INPUT);
            yard.ok("credential issue provisioner control --days 1 --prefix açme/ --out", folder);
            yard.ok("credential issue reader hosts --days 1 --prefix açme/ --out", folder);
            yard.ok("create beta/v s1 s2");
            Path control = folder.resolve("control.credential");
            Path hosts = folder.resolve("hosts.credential");

            as(control, "create açme/v s1 s2 --key large=" + "x".repeat(5_000)).exitsWith(Exit.OK);
            as(control, "create açme/v s1 s2").exitsWith(Exit.REFUSED);
            as(control, "create beta/w s1 s2").exitsWith(Exit.BAD_INPUT);
            as(hosts, "create açme/w s1 s2").exitsWith(Exit.BAD_INPUT);
            Path rows = Files.writeString(
                    folder.resolve("rows.csv"), "volume,primary,secondary\naçme/v,s1,s2\naçme/x,s2,s1\n");
            assertThat(as(control, "create --csv " + rows).exitsWith(Exit.OK)).contains("1 created, 1 existed");

            assertThat(as(control, "list --prefix açme/").exitsWith(Exit.OK))
                    .contains("açme/v", "açme/x")
                    .doesNotContain("beta");
            as(control, "list").exitsWith(Exit.NOT_APPLIED);
            as(hosts, "list --prefix açme/").exitsWith(Exit.NOT_APPLIED);
            assertThat(as(hosts, "get açme/v large").exitsWith(Exit.OK)).contains("x".repeat(5_000));
            for (Path tenant : List.of(control, hosts)) {
                for (String line : List.of(
                        "read beta/v",
                        "read beta/none",
                        "delete beta/v",
                        "cas açme/v k v",
                        "promote açme/v --server s2 --epoch 1")) {
                    assertThat(as(tenant, line).exitsWith(Exit.NOT_APPLIED))
                            .as(line)
                            .contains("forbidden");
                }
            }
            as(hosts, "delete açme/x").exitsWith(Exit.NOT_APPLIED);
            as(control, "delete açme/x").exitsWith(Exit.OK);
            assertThat(yard.ok("list")).contains("açme/v", "beta/v").doesNotContain("açme/x");
            as(control, "create açme/x s1").exitsWith(Exit.OK);
            assertThat(yard.ok("credential list")).contains("a provisioner", "a reader");

            for (String edit : List.of("prefix=beta/", "")) {
                Path edited = folder.resolve("edited");
                PrivateFile.replace(
                        edited,
                        Files.readString(hosts).replace("prefix=açme/", edit).getBytes(StandardCharsets.UTF_8));
                assertThat(as(edited, "read beta/v --timeout 2").exitsWith(Exit.NOT_APPLIED))
                        .contains("key-unknown");
            }

            yard.ok("credential revoke provisioner control");
            assertThat(as(control, "delete açme/v --timeout 3").exitsWith(Exit.NOT_APPLIED))
                    .contains("revoked");
            assertThat(as(control, "create açme/y s1").exitsWith(Exit.NOT_APPLIED))
                    .contains("revoked");
            yard.ok("credential issue provisioner control --days 1 --prefix açme/ --out", folder);
            as(control, "delete açme/v").exitsWith(Exit.OK);
        }
    }

    private static Run as(Path credential, String line) {
        return Run.of(Stream.concat(Stream.of(line.split(" ", -1)), Stream.of("--cluster", credential))
                .toArray());
    }
}
