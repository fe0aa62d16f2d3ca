package dev.tidepool.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Role;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupKeyTest {
    private static final BackupFile.Summary SUMMARY = new BackupFile.Summary(0, List.of("payroll"), List.of());

    private final ClusterFile cluster = newCluster();
    private final CredentialFile nightly = credential(Role.BACKUP, "nightly");

    @TempDir
    Path folder;

    @BeforeEach
    void takeABackup() throws IOException {
        var cover = new BackupFile.Cover(BackupFile.Heading.EMPTY, SUMMARY);
        BackupFile.write(backup(), BackupKey.of(nightly), images -> cover);
    }

    @Test
    void itShowsNoName() throws IOException {
        assertThat(Files.readString(backup(), StandardCharsets.ISO_8859_1)).doesNotContain("payroll");
    }

    @Test
    void itsCredentialOpensItAndSoDoesTheClusterFileAfterARotation() throws IOException {
        ClusterFile rotated =
                cluster.withKeys(cluster.keys().withNewKey(2).activating(2).retiringOthers());
        for (AccessFile key : List.of(nightly, cluster, rotated)) {
            assertThat(open(key)).isEqualTo(SUMMARY);
        }
    }

    @Test
    void nothingElseDoes() {
        for (AccessFile other : List.of(newCluster(), credential(Role.READER, "nightly"))) {
            assertThatThrownBy(() -> open(other)).hasMessageContainingAll("is encrypted", "--key");
        }
    }

    @Test
    void anyByteThatIsChangedMissingOrAddedIsNoticed() throws IOException {
        byte[] whole = Files.readAllBytes(backup());
        for (int at = 0; at < whole.length; at++) {
            byte[] changed = whole.clone();
            changed[at] ^= 0x10;
            for (byte[] bad : List.of(changed, Arrays.copyOf(whole, at), Arrays.copyOf(whole, whole.length + 1))) {
                Files.write(backup(), bad);
                assertThatThrownBy(() -> open(cluster)).isInstanceOf(BadInputException.class);
            }
        }
    }

    private BackupFile.Summary open(AccessFile key) throws IOException {
        try (BackupFile file = BackupFile.open(backup(), id -> key)) {
            return file.cover().summary();
        }
    }

    private Path backup() {
        return folder.resolve("backup");
    }

    private CredentialFile credential(Role role, String name) {
        return CredentialFile.of(cluster, Credential.issue(cluster, role, name, 3, Instant.now()));
    }

    private static ClusterFile newCluster() {
        return ClusterFile.generate(2, false, List.of(new ClusterFile.Seed("n1", "127.0.0.1:1")));
    }
}
