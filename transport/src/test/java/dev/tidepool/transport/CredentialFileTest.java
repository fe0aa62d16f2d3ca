package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.env.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialFileTest {
    private final ClusterFile cluster =
            ClusterFile.generate(1, false, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));

    @Test
    void keepsAnyNameAndHoldsNoClusterKey(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("credential");
        for (String name : List.of("east", " a=b:c\\ #é ")) {
            var written = CredentialFile.of(
                    cluster, Credential.issue(cluster, Role.READER, name, 7, Instant.parse("2107-01-01T00:00:01Z")));
            written.write(file);

            assertThat(AccessFile.read(file)).isEqualTo(written);
            assertThat(written.credential().expiry()).isEqualTo("2107-01-01T00:01:00Z");
            assertThat(Files.readString(file))
                    .doesNotContain(Base64.getEncoder()
                            .encodeToString(cluster.keys().activeKey().toArray()));
        }
        assertThatThrownBy(() -> ClusterFile.read(file))
                .hasMessageContaining("is a credential, and this needs the cluster file");
        Files.writeString(file, Files.readString(file).replace("2107-", "soon"));
        assertThatThrownBy(() -> AccessFile.read(file)).hasMessageContaining("is not a usable credential: 'expires'");
    }
}
