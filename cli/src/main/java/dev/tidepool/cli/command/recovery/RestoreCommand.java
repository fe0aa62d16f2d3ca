package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Copies;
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

    @Parameters(
            paramLabel = "FILE",
            description = "A backup, as a file or a pipe. It is checked whole before anything is done.")
    private Path file = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean acts = copies.decide();
        try (BackupFile backup = BackupFile.open(file)) {
            return restore(backup, acts);
        }
    }

    private int restore(BackupFile backup, boolean acts) throws IOException, InterruptedException {
        BackupFile.Cover cover = backup.cover();
        if (copies.hasClaims()) {
            try (Operator operator = cluster.operator()) {
                copies.findSilentServers(operator, cover.heading(), name -> true);
            }
        }
        Reviver.Needs needs = copies.needs();
        var leftOut = new AtomicLong();
        backup.forEach(image -> {
            Copies holders = copies.of(image, image.record());
            if (holders == null) {
                leftOut.incrementAndGet();
            } else {
                needs.add(image, holders);
            }
        });
        copies.requireAllRowsIn("the backup");
        Instant begun = cover.heading().begun();
        String about = "the backup is sound, and holds " + cover.summary().volumes() + " volumes\n"
                + BackupCommand.gapsOf(cover.summary()) + copies.describeStrayClaims("the backup")
                + "promotes, attaches, key writes, creations and deletions since " + begun
                + " may be missing from it\n";
        if (!acts) {
            copies.writePlan(rows -> backup.forEach(image -> rows.add(image, image.record(), "")));
            console.result(
                    about + "nothing was changed; to restore, give --claims, --copies or --trust-records",
                    Map.of(
                            "begun",
                            begun.toString(),
                            "backup",
                            cover.summary(),
                            "silent_servers",
                            copies.silentServers()));
            return Exit.OK;
        }
        try (Operator operator = cluster.operator();
                Progress progress =
                        console.progress("volumes handled", cover.summary().volumes())) {
            var reviver = Reviver.begin(
                    operator, cover.heading(), needs, copies.past(cover.heading()), /* rosterMayBeOlder= */ false);
            reviver.bindCreations();
            var seen = new AtomicLong();
            backup.forEach(image -> {
                Copies holders = copies.of(image, image.record());
                if (holders != null) {
                    reviver.restore(image, holders);
                    progress.reach(seen.incrementAndGet());
                }
            });
            // Last, so that a short plan's volumes do not wait for a look at all the others.
            if (leftOut.get() > 0) {
                backup.forEach(image -> {
                    if (copies.of(image, image.record()) == null) {
                        reviver.leaveOut(image);
                        progress.reach(seen.incrementAndGet());
                    }
                });
            }
            Reviver.Tally tally = reviver.finish();
            console.result(
                    about
                            + CopiesOptions.describe(tally, "restored")
                            + (leftOut.get() == 0
                                    ? ""
                                    : leftOut + " of the backup's volumes are not in the plan, and were not restored"),
                    Map.of(
                            "begun",
                            begun.toString(),
                            "backup",
                            cover.summary(),
                            "restore",
                            tally,
                            "left_out",
                            leftOut.get(),
                            "silent_servers",
                            copies.silentServers()));
            return tally.problems().isEmpty() ? Exit.OK : Exit.UNKNOWN;
        }
    }
}
