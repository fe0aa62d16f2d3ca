package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.NameUse;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        header = "Create the volumes of a backup that the cluster lacks.",
        description = {
            "Volumes that exist are left alone, so it is safe to run again. All that changed after the backup is lost, and volumes deleted since come back. Before restoring into a new cluster, stop the old one for good. Exits with 4 while a volume of the backup or of the claims is not back.",
            "",
            CopiesOptions.HELP
        })
public final class RestoreCommand extends ClusterCommand {
    private static final String UNCHANGED =
            "nothing was changed; to restore, give --claims, --copies or --trust-records";

    @Mixin
    private final CopiesOptions copies = new CopiesOptions();

    @Mixin
    private final KeyOption key = new KeyOption();

    @Mixin
    private final HostsOption hosts = new HostsOption();

    @Parameters(
            paramLabel = "FILE",
            description = "A backup, as a file or a pipe. It is checked whole before anything is done.")
    private Path file = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean acts = copies.decide();
        try (BackupFile backup = key.open(file, cluster)) {
            if (acts) {
                hosts.requireFor(backup);
            }
            var verdicts = new Verdicts();
            if (!acts && !copies.hasClaims()) {
                Judge judge = copies.judgeAlone();
                copies.writePlan(rows ->
                        forEachIn(backup, List.of(), trace -> rows.add(trace, judge.verdict(trace, NameUse.FREE))));
                report(backup, judge, UNCHANGED, Map.of());
                return Exit.OK;
            }
            try (Operator operator = cluster.operator()) {
                Judge judge = copies.judge(
                        operator, cluster.read().clusterId(), backup.cover().heading(), /* rosterMayBeOlder= */ false);
                Reviver.Needs needs = copies.needs();
                Consumer<Trace> weigh = trace -> needs.add(
                        judge.verdict(trace, NameUse.FREE).copies(),
                        trace.decided().epoch());
                forEachIn(backup, List.of(), weigh);
                List<Trace> unlisted = copies.namesNotIn("the backup").stream()
                        .map(name -> Trace.ofName(name, backup.cover().heading().clusterId()))
                        .toList();
                unlisted.forEach(weigh);
                if (acts) {
                    return restore(operator, backup, unlisted, judge, needs);
                }
                copies.writePlan(rows -> settle(backup, unlisted, new Docket(operator, judge, verdicts, rows, null)));
                report(backup, judge, verdicts.describe("settled") + UNCHANGED, verdicts.json());
                return Exit.OK;
            }
        }
    }

    private int restore(Operator operator, BackupFile backup, List<Trace> unlisted, Judge judge, Reviver.Needs needs)
            throws IOException, InterruptedException {
        BackupFile.Heading heading = backup.cover().heading();
        var reviver = Reviver.begin(operator, heading, needs, copies.past(heading), /* rosterMayBeOlder= */ false);
        var verdicts = new Verdicts();
        reviver.handOver()
                .forEach((server, problem) -> verdicts.addProblem("the bar or removal of " + server, problem));
        verdicts.addNotes(reviver.notes());
        int missed = reviver.era().bindCreations(operator);
        if (missed > 0) {
            verdicts.addProblem(
                    "the first epoch of new volumes",
                    missed + " catalog shards did not take it; run this again before creating a lost name");
        }
        if (judge.word().trustsRecords()
                && !backup.cover().summary().unlistedShards().isEmpty()) {
            verdicts.addProblem(
                    "the volumes that the backup could not list", "give --claims, or restore another backup");
        }
        settle(backup, unlisted, new Docket(operator, judge, verdicts, Plan.Rows.NONE, reviver));

        long epoch = reviver.era().firstEpoch();
        long leftOut = verdicts.count(Verdict.Kind.LEFT_OUT);
        var result = new TreeMap<>(verdicts.json());
        result.put("restore", verdicts.tally(epoch));
        result.put("left_out", leftOut);
        report(
                backup,
                judge,
                verdicts.describeTally(epoch, "restored")
                        + verdicts.describe("restored")
                        + (leftOut == 0
                                ? ""
                                : leftOut + " of the backup's volumes are not in the plan, and were not restored"),
                result);
        return verdicts.leaveNothingUndone() ? Exit.OK : Exit.UNKNOWN;
    }

    private void settle(BackupFile backup, List<Trace> unlisted, Docket docket) {
        BackupFile.Summary summary = backup.cover().summary();
        long names = summary.volumes() + summary.unreadVolumes().size() + unlisted.size();
        try (Progress progress = console.progress("volumes handled", names)) {
            var seen = new AtomicLong();
            forEachIn(backup, unlisted, trace -> {
                docket.add(trace, null);
                progress.reach(seen.incrementAndGet());
            });
            docket.finish();
        }
    }

    private void forEachIn(BackupFile backup, List<Trace> unlisted, Consumer<Trace> visitor) {
        long cluster = backup.cover().heading().clusterId();
        backup.forEach(image -> visitor.accept(Trace.of(Trace.Source.BACKUP, hosts.applyTo(image), cluster)));
        backup.cover().summary().unreadVolumes().forEach(name -> visitor.accept(Trace.ofName(name, cluster)));
        unlisted.forEach(visitor);
    }

    private void report(BackupFile backup, Judge judge, String text, Map<String, Object> more) {
        BackupFile.Summary summary = backup.cover().summary();
        Instant begun = backup.cover().heading().begun();
        var result = new TreeMap<>(more);
        result.put("begun", begun.toString());
        result.put("backup", summary);
        result.put("silent_servers", judge.word().silent());
        console.result(
                "the backup is sound, and holds " + summary.volumes() + " volumes\n" + BackupCommand.gapsOf(summary)
                        + "promotes, attaches, key writes, creations and deletions since " + begun
                        + " may be missing from it\n" + text,
                result);
    }
}
