package dev.tidepool.cli.command.recovery;

import dev.tidepool.catalog.Page;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Harvester;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.roster.RosterView;
import dev.tidepool.roster.ShutOuts;
import dev.tidepool.topology.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        header = "Save every volume's record and keys to a file.",
        description =
                "It runs behind client traffic. Each volume is read linearizably, at a moment of its own. If any cannot be read, the file holds the rest, the output names them, and the exit code is 5.")
public final class BackupCommand extends ClusterCommand {
    @Parameters(paramLabel = "FILE", description = "The file to write. It must not exist.")
    private Path file = Path.of("");

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "For each read. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 10;

    @Override
    public Integer call() throws IOException {
        if (Files.exists(file) || timeoutSeconds < 1) {
            throw new BadInputException(
                    timeoutSeconds < 1
                            ? "--timeout must be 1 or more"
                            : file + " exists, and a backup never replaces one");
        }
        try (Operator operator = cluster.operator()) {
            var harvester = new Harvester(operator, console);
            long clusterId = cluster.read().clusterId();
            // A backup dated ahead of the nodes could not be restored until then.
            Instant begun = NewEra.timeAmong(operator, operator.members().nodes());
            // A volume may name a server that is removed before the end, or one that is added after the start.
            Map<String, Site> servers = operator.fromRoster(RosterView::servers);
            var fresh = new AtomicBoolean();
            BackupFile.Summary summary = BackupFile.write(file, images -> {
                Harvester.Gaps gaps = harvester.readAll(Duration.ofSeconds(timeoutSeconds), images);
                List<String> unread =
                        gaps.unread().stream().map(Page.Volume::name).sorted().toList();
                fresh.set(operator.fetchFreshRoster());
                servers.putAll(operator.fromRoster(RosterView::servers));
                return new BackupFile.Cover(
                        new BackupFile.Heading(
                                clusterId,
                                begun,
                                servers,
                                operator.fromRoster(ShutOuts::of),
                                operator.setting(RosterView.FIRST_EPOCH, 0)),
                        new BackupFile.Summary(gaps.read(), unread, gaps.unlistedShards()));
            });
            String doubt = fresh.get()
                    ? ""
                    : "perhaps not in the backup: the latest servers, bars and revocations, as 4 or more nodes are silent\n";
            console.result(
                    "saved " + summary.volumes() + " volumes to " + file + "\n" + gapsOf(summary) + doubt, summary);
            return summary.isComplete() && fresh.get() ? Exit.OK : Exit.UNHEALTHY;
        }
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
