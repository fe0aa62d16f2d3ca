package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        header = "Create the volumes of a backup that the cluster lacks.",
        description = {
            "Volumes that exist are left alone, so it is safe to run again. All that changed after the backup is lost, and volumes deleted since come back. Before restoring into a new cluster, stop the old one for good.",
            "",
            CopiesOptions.HELP
        })
public final class RestoreCommand extends ClusterCommand {
    @Mixin
    private final CopiesOptions copies = new CopiesOptions();

    @Parameters(paramLabel = "FILE", description = "A backup. It is checked whole before anything is done.")
    private Path file = Path.of("");

    @Option(
            names = "--ignore-backup-date",
            description =
                    "Restore a backup that is dated in the future. Check the nodes' clocks first: if they are slow, epochs can be given out twice.")
    private boolean ignoreDate;

    @Override
    public Integer call() throws IOException {
        boolean acts = copies.decide();
        BackupFile.Cover cover = BackupFile.read(file, image -> {});
        Instant begun = cover.heading().begun();
        String about = "the backup is sound, and holds " + cover.summary().volumes() + " volumes\n"
                + BackupCommand.gapsOf(cover.summary())
                + "promotes, attaches, key writes, creations and deletions since " + begun
                + " may be missing from it\n";
        if (!acts) {
            copies.writePlan(images -> BackupFile.read(file, images));
            console.result(
                    about + "nothing was changed; to restore, give --copies or --trust-records",
                    Map.of("begun", begun.toString(), "backup", cover.summary()));
            return Exit.OK;
        }
        try (Operator operator = cluster.operator();
                Progress progress =
                        console.progress("volumes restored", cover.summary().volumes())) {
            var reviver = new Reviver(operator, NewEra.begin(operator, ignoreDate ? Instant.EPOCH : begun));
            reviver.introduce(cover.heading());
            var seen = new AtomicLong();
            BackupFile.read(file, image -> {
                Reviver.Copies holders = copies.of(image);
                if (holders != null) {
                    reviver.add(image, holders, null);
                }
                progress.reach(seen.incrementAndGet());
            });
            Reviver.Tally tally = reviver.finish();
            console.result(
                    about + CopiesOptions.describe(tally, "restored"),
                    Map.of("begun", begun.toString(), "backup", cover.summary(), "restore", tally));
            return tally.problems().isEmpty() ? Exit.OK : Exit.UNKNOWN;
        }
    }
}
