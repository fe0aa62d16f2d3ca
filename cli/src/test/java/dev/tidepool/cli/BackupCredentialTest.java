package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.admin.Backups;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.roster.LastBackup;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.Slow;
import dev.tidepool.transport.AccessFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Slow
class BackupCredentialTest {
    @TempDir
    Path folder;

    @Test
    void itSavesAllThatTheClusterKeyWouldAndChangesNothing() throws IOException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(20);
            yard.ok("credential revoke server s2");
            yard.ok("credential issue backup nightly --days 1 --out", folder);
            yard.ok("credential issue reader hosts --prefix= --days 1 --out", folder);
            Path own = folder.resolve("nightly.credential");
            Path saved = folder.resolve("saved");
            Path byKey = folder.resolve("by-key");

            Run.of("backup", saved, "--cluster", folder.resolve("hosts.credential"))
                    .exitsWith(Exit.BAD_INPUT);
            assertThat(Run.of("backup", saved, "--cluster", own).exitsWith(Exit.OK))
                    .startsWith("saved 20 volumes");
            yard.ok("backup", byKey);
            assertThat(Backups.read(saved, image -> {}))
                    .usingRecursiveComparison()
                    .ignoringFields("heading.begun")
                    .isEqualTo(Backups.read(byKey, image -> {}));

            Run.of("delete", "v1", "--cluster", own).exitsWith(Exit.NOT_APPLIED);
            Run.of("restore", saved, "--trust-records", "--cluster", own).exitsWith(Exit.BAD_INPUT);
            try (var operator = new Operator(AccessFile.read(own))) {
                assertThat(operator.tryChange(new RosterChange().stopRepair(true)))
                        .isNotNull();
                assertThat(operator.noteBackup(Instant.now().plusSeconds(3_600)))
                        .isTrue();
                assertThat(operator.fetchFreshRoster()).isTrue();
                assertThat(operator.members().repairStopped()).isFalse();
                long noted = operator.fromRoster(LastBackup::secondsIn);
                assertThat(noted)
                        .as("a date in the future")
                        .isBetween(1L, Instant.now().getEpochSecond() + 60);
            }

            yard.ok("credential revoke backup nightly");
            Run revoked = Run.of("backup", folder.resolve("late"), "--cluster", own);
            revoked.exitsWith(Exit.NOT_APPLIED);
            assertThat(revoked.err()).contains("revoked");
        }
    }
}
