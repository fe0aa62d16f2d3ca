package dev.tidepool.cli.command.recovery;

import dev.tidepool.catalog.Page;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.BackupKey;
import dev.tidepool.cli.admin.Harvester;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Role;
import dev.tidepool.recovery.Image;
import dev.tidepool.roster.RosterView;
import dev.tidepool.roster.ShutOuts;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.CredentialFile;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        header = "Save every volume's record and keys to a file or a pipe.",
        description =
                "It runs behind client traffic. Each volume is read linearizably, at a moment of its own. If any cannot be read, the file holds the rest, the output names them, and the exit code is 5. Only a whole backup sets the metric tidepool_last_backup_seconds. A backup's credential is enough. The backup is encrypted, and only that credential or the cluster file opens it.")
public final class BackupCommand extends ClusterCommand {
    private static final String KEEP_THE_KEY =
            "it is encrypted, so keep a copy of the cluster file where the loss of the cluster cannot reach it";

    @Parameters(paramLabel = "FILE", description = "The file to write, which must not exist, or - for standard output.")
    private Path file = Path.of("");

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "For each read, and for a pipe's reader to take the last bytes. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 10;

    @Option(names = "--plain", description = "Do not encrypt it, as when the next program in the pipe does.")
    private boolean plain;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean piped = file.equals(BackupFile.STREAM) || file.equals(Path.of("/dev/stdout"));
        if (timeoutSeconds < 1) {
            throw new BadInputException("--timeout must be 1 or more");
        }
        if (!piped && Files.exists(file)) {
            throw new BadInputException(file + " exists, and a backup never replaces one");
        }
        if (piped
                && Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString().matches("/dev/(pts|tty).*")) {
            throw new BadInputException("standard output is a terminal; send the backup to a pipe or a file");
        }
        AccessFile access = cluster.readEither();
        if (access instanceof CredentialFile own && own.credential().claims().role() != Role.BACKUP) {
            throw new BadInputException(
                    "a backup needs the cluster file, or what `tidepool credential issue backup` gives");
        }
        try (var operator = new Operator(access)) {
            var harvester = new Harvester(operator, console);
            // A backup dated ahead of the nodes could not be restored until then.
            Instant begun = NewEra.timeAmong(operator, operator.members().nodes());
            // A volume may name a server that is removed before the end, or one that is added after the start.
            Map<String, Site> servers = operator.fromRoster(RosterView::servers);
            var fresh = new AtomicBoolean();
            Function<Consumer<Image>, BackupFile.Cover> source = images -> {
                Harvester.Gaps gaps = harvester.readAll(Duration.ofSeconds(timeoutSeconds), images);
                List<String> unread =
                        gaps.unread().stream().map(Page.Volume::name).sorted().toList();
                fresh.set(operator.fetchFreshRoster());
                servers.putAll(operator.fromRoster(RosterView::servers));
                return new BackupFile.Cover(
                        new BackupFile.Heading(
                                access.clusterId(),
                                begun,
                                servers,
                                operator.fromRoster(ShutOuts::of),
                                operator.setting(RosterView.FIRST_EPOCH, 0)),
                        new BackupFile.Summary(gaps.read(), unread, gaps.unlistedShards()));
            };
            BackupKey key = plain ? null : BackupKey.of(access);
            BackupFile.Summary summary;
            try {
                summary = piped ? pipe(key, source) : BackupFile.write(file, key, source);
            } catch (IOException | UncheckedIOException e) {
                throw new IOException(
                        "the backup could not be written whole: " + Objects.requireNonNullElse(e.getCause(), e), e);
            }
            boolean whole = summary.isComplete() && fresh.get();
            if (whole && !operator.noteBackup(begun)) {
                console.note("the backup is whole, but no node has noted it, so the metric still shows the one before");
            }
            String doubt = fresh.get()
                    ? ""
                    : "perhaps not in the backup: the latest servers, bars and revocations, as 4 or more nodes are silent\n";
            console.result(
                    "saved " + summary.volumes() + " volumes to " + (piped ? "standard output" : file) + "\n"
                            + gapsOf(summary) + doubt + (plain ? "" : KEEP_THE_KEY),
                    summary);
            return whole ? Exit.OK : Exit.UNHEALTHY;
        }
    }

    private BackupFile.Summary pipe(@Nullable BackupKey key, Function<Consumer<Image>, BackupFile.Cover> source)
            throws IOException, InterruptedException {
        console.leaveOutputToData();
        BackupFile.Summary summary = BackupFile.write(new FileOutputStream(FileDescriptor.out), key, source);
        // A write succeeds once it is in the pipe's buffer, which holds all of a small backup. Either end can ask what
        // is left there.
        var buffer = new FileInputStream(FileDescriptor.out);
        var wait = new Wait(Duration.ofSeconds(timeoutSeconds), Wait.QUICK_POLL_MS);
        while (buffer.available() > 0) {
            if (!wait.pause()) {
                throw new CommandFailure(
                        Exit.UNKNOWN,
                        "the pipe's reader has not read to the end, so this backup does not count as taken");
            }
        }
        return summary;
    }

    static String gapsOf(BackupFile.Summary summary) {
        var text = new StringBuilder();
        summary.unreadVolumes().forEach(name -> text.append("not in the backup: " + name + "\n"));
        if (!summary.unlistedShards().isEmpty()) {
            text.append("not in the backup: the volumes of catalog shards " + summary.unlistedShards()
                    + ", which did not answer\n");
        }
        return text.toString();
    }
}
