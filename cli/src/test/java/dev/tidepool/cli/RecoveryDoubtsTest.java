package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.StoppedCreation;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Slow;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard stays lost while it could name a wrong primary. */
@Slow
class RecoveryDoubtsTest {
    private static final List<String> HOLDERS = List.of("n1", "n2", "n3", "n8", "n9", "n10", "n11");

    @Test
    void aTieWaitsForTheOperatorAndABarredPrimaryForItsHandOver(@TempDir Path folder)
            throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            yard.ok("repair stop");
            yard.startAtNewAddresses(8, 9, 10, 11);
            Yard.await("the new nodes", () -> yard.run("status").out().contains("11 of 11"));
            try (var operator = new Operator(ClusterFile.read(yard.file))) {
                Yard.await("the roster", () -> operator.members().nodes().size() == 11);
                StoppedCreation.leave(operator, HOLDERS, 0xa, "tied", "s2");
                StoppedCreation.leave(operator, HOLDERS, 0xb, "tied", "s1");
                StoppedCreation.leave(operator, HOLDERS, 0xc, "stuck", "s1");
                operator.change(new RosterChange().barServer("s1", true));
            }
            // Four members, of which one has rebooted, keep their cell from being lost and cannot commit.
            yard.awaitOk("recover catalog");
            yard.ok("down --node n8");
            yard.ok("down --node n1,n2,n3,n4");
            yard.reboot(8);
            yard.start(8);
            yard.awaitOk("remove --lost --accept-loss n1 n2 n3 n4");
            Yard.await("the removal", () -> yard.run("recover catalog").exitCode() == Exit.UNHEALTHY);
            yard.ok("seeds");

            assertThat(yard.run("recover catalog --accept-loss").exitsWith(Exit.UNHEALTHY))
                    .contains(
                            "in doubt: tied", "--keep 000000000000000a", "--keep 000000000000000b", "in doubt: stuck");
            assertThat(yard.run("recover catalog --accept-loss --keep-all").exitsWith(Exit.UNHEALTHY))
                    .contains("in doubt: tied", "not handed over: stuck");
            assertThat(yard.run("recover catalog").out())
                    .startsWith("2 catalog shards")
                    .contains("in doubt: tied");

            yard.run("recover catalog --accept-loss --keep tied").exitsWith(Exit.BAD_INPUT);
            yard.ok("vouch n8");
            var mistyped = yard.run("recover catalog --accept-loss --keep-all --drop 00000000000000ff");
            mistyped.exitsWith(Exit.BAD_INPUT);
            assertThat(mistyped.err()).contains("00000000000000ff, which is no cell of a lost shard");
            yard.ok("recover catalog --accept-loss --keep-all --keep 000000000000000a");
            assertThat(yard.ok("read tied")).contains("primary s2");
            assertThat(yard.ok("read stuck")).contains("primary barred:s1");
        }
    }
}
