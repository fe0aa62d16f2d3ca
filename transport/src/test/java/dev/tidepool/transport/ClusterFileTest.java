package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
    private final ClusterFile cluster = ClusterFile.generate(
            64,
            false,
            List.of(new ClusterFile.Seed("odd: näme=\\1", "[::1]:7400"), new ClusterFile.Seed("2", "localhost:7401")));

    @Test
    void isPrivateAndReadsBack(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("cluster");
        cluster.write(file);
        assertThat(ClusterFile.read(file)).isEqualTo(cluster);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThat(cluster.toString()).contains("keys [1], active 1");
    }

    @Test
    void isRefusedIfOpenToEveryUserButNotToAGroup(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("data");
        cluster.write(file);
        Path link = Files.createSymbolicLink(folder.resolve("cluster"), file); // As Kubernetes mounts a secret.
        for (String mode : List.of("rw-r--r--", "rw-----w-")) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
            assertThatThrownBy(() -> ClusterFile.read(link)).hasMessageContainingAll(mode, "chmod o-rwx");
        }
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
        assertThat(ClusterFile.read(link)).isEqualTo(cluster);
    }

    @Test
    void saysWhatIsWrong(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("cluster");
        cluster.write(file);
        String text = Files.readString(file);
        Map.of("version=1", "'version' is missing", "key.1=", "must be in the ring", ":7401", "is not host:port")
                .forEach((part, complaint) -> assertThatThrownBy(
                                () -> ClusterFile.read(Files.writeString(file, text.replace(part, ""))))
                        .isInstanceOf(IOException.class)
                        .hasMessageContaining(complaint));
    }
}
