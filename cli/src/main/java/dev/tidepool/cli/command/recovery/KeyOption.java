package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.command.ClusterOption;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.transport.AccessFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --key} option. */
final class KeyOption {
    @Option(
            names = "--key",
            paramLabel = "FILE",
            defaultValue = "${env:TIDEPOOL_BACKUP_KEY}",
            description =
                    "What opens another cluster's backup: that cluster's file, or the credential that took the backup. Default: TIDEPOOL_BACKUP_KEY, or else this cluster's file.")
    private @Nullable Path key;

    BackupFile open(Path backup, ClusterOption cluster) {
        return BackupFile.open(backup, id -> {
            AccessFile given = key == null ? null : read(key, backup);
            if (given != null && (given.clusterId() == id || !cluster.exists())) {
                return given;
            }
            return read(Files.exists(cluster.erasedPath(id)) ? cluster.erasedPath(id) : cluster.path(), backup);
        });
    }

    private static AccessFile read(Path file, Path backup) {
        try {
            return AccessFile.read(file);
        } catch (IOException e) {
            throw new BadInputException(
                    backup + " is encrypted, and needs --key with its cluster's file or the credential that took it: "
                            + e,
                    e);
        }
    }
}
