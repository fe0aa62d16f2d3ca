package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.VolumeIdentity;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Harvester;
import dev.tidepool.cli.admin.NameUse;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Rescue;
import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.cli.command.recovery.Losses.Loss;
import dev.tidepool.cli.command.recovery.Trace.Source;
import dev.tidepool.cli.command.recovery.Verdict.Kind;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.env.Timeouts;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Wreck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One run of `recover volumes`. Every name of the catalog, the backup, the claims or the plan gets one verdict. */
final class VolumeRecovery {
    private final Operator operator;
    private final Rescue rescue;
    private final Console console;
    private final CopiesOptions copies;
    private final Judge judge;
    private final @Nullable BackupFile backup;
    private final long clusterId;

    private final Verdicts verdicts = new Verdicts();
    private final StringBuilder text = new StringBuilder();
    private final Map<String, Object> result = new TreeMap<>();

    /** The backup's volumes that the catalog has not shown yet, without their keys. */
    private final Map<String, Image> unseen = new HashMap<>();

    private final List<String> toClear = new ArrayList<>();
    private final List<String> withoutCopy = new ArrayList<>();
    private final List<String> rolledBack = new ArrayList<>();

    VolumeRecovery(
            Operator operator,
            Rescue rescue,
            Console console,
            CopiesOptions copies,
            Judge judge,
            @Nullable BackupFile backup) {
        this.operator = operator;
        this.rescue = rescue;
        this.console = console;
        this.copies = copies;
        this.judge = judge;
        this.backup = backup;
        clusterId = judge.cluster().id();
    }

    int run(boolean acts, boolean rosterMayBeOlder) throws InterruptedException {
        if (backup != null) {
            backup.forEach(image -> unseen.put(image.name(), image.withKeys(Keys.NONE)));
        }
        // It only picks the cells to examine, so a slow one costs nothing but a closer look.
        Harvester.Gaps gaps =
                new Harvester(operator, console).findSilent(Duration.ofNanos(Timeouts.BUSY_NS), this::judgeLiving);
        Losses losses = findLosses(gaps);
        Reviver.Needs needs = copies.needs();
        losses.all()
                .forEach(loss -> needs.add(
                        ifFree(loss.trace()).copies(), loss.trace().decided().epoch()));
        // A shard that did not answer may have any of the other names.
        List<Trace> unlisted = gaps.unlistedShards().isEmpty() ? findUnlisted() : List.of();
        unlisted.forEach(
                trace -> needs.add(ifFree(trace).copies(), trace.decided().epoch()));

        // A backup's bars and revocations count even if no volume is lost.
        if (acts && (backup != null || !losses.all().isEmpty() || !unlisted.isEmpty())) {
            BackupFile.Heading heading = backup == null ? null : backup.cover().heading();
            rescue.requireNodes();
            revive(losses, unlisted, Reviver.begin(operator, heading, needs, copies.past(heading), rosterMayBeOlder));
        } else {
            copies.writePlan(rows -> settle(losses, unlisted, new Docket(operator, judge, verdicts, rows, null)));
        }
        text.append(verdicts.describe("recovered"));
        if (acts) {
            handOver();
        }
        long stayLost = losses.all().stream()
                .filter(loss -> !acts || ifFree(loss.trace()).kind().isUndone())
                .count();
        if (stayLost > 0) {
            text.append(stayLost + " stay lost until --claims, --copies or --trust-records tells who holds them");
        }
        result.putAll(verdicts.json());
        result.put("silent_servers", judge.word().silent());
        console.result(text.toString(), result);
        boolean done = stayLost == 0
                && verdicts.leaveNothingUndone()
                && gaps.unlistedShards().isEmpty()
                && rescue.clearance().isComplete();
        return done ? Exit.OK : Exit.UNHEALTHY;
    }

    private void judgeLiving(Image living) {
        Image known = unseen.getOrDefault(living.name(), living);
        // The backup's volume is not in the catalog if another has its name.
        if (VolumeIdentity.isSame(known.cell(), living.cell())) {
            unseen.remove(living.name());
            Verdict verdict = judge.verdict(Trace.of(Source.BACKUP, known, clusterId), new NameUse(living, null));
            verdicts.add(living.name(), verdict);
            if (verdict.reason().endsWith(Judge.FORGOTTEN)) {
                rolledBack.add(living.name());
            }
        }
        VolumeRecord record = living.record();
        withoutCopy.addAll(Verdicts.noteOnStandIn(living.name(), record));
        Predicate<String> shutOut = judge.cluster().shutOut();
        if (shutOut.test(record.primary()) || (record.secondary() != null && shutOut.test(record.secondary()))) {
            toClear.add(living.name());
        }
    }

    private Losses findLosses(Harvester.Gaps gaps) {
        List<Wreck> silent = rescue.examine(gaps.unread());
        silent.forEach(wreck -> unseen.remove(wreck.name()));
        var losses = new Losses(silent.stream().filter(Wreck::isLost).toList(), clusterId);
        if (backup != null) {
            losses.compareWith(backup);
        }
        List<String> waiting = silent.stream()
                .filter(wreck -> !wreck.isLost())
                .map(Wreck::name)
                .toList();
        for (String name : waiting) {
            String why = "it was not read, but is left alone, as 4 or more members survive; see `tidepool explain`";
            verdicts.add(name, ifFree(Trace.ofName(name, clusterId)).as(Kind.OPEN, why));
        }
        text.append(losses.all().size() + " volumes have lost their majority\n");
        losses.all().forEach(loss -> text.append(loss.describe()));
        rolledBack.forEach(name -> text.append("rolled back: " + name + "\n"));
        gaps.unlistedShards()
                .forEach(shard -> text.append("not examined: catalog shard " + shard + " did not answer\n"));
        result.put("lost", losses.names());
        result.put("left_alone", waiting);
        result.put("rolled_back", rolledBack);
        result.put("unlisted_shards", gaps.unlistedShards());
        return losses;
    }

    private List<Trace> findUnlisted() {
        var unlisted = new ArrayList<Trace>();
        if (backup != null) {
            long itsCluster = backup.cover().heading().clusterId();
            backup.forEach(image -> {
                if (unseen.containsKey(image.name())) {
                    unlisted.add(Trace.of(Source.UNLISTED, image, itsCluster));
                }
            });
        }
        copies.namesNotIn("the catalog").stream()
                .filter(name -> !unseen.containsKey(name))
                .forEach(name -> unlisted.add(Trace.ofName(name, clusterId)));
        return unlisted;
    }

    private void revive(Losses losses, List<Trace> unlisted, Reviver reviver) {
        var replaced = new ArrayList<Wreck>();
        for (Loss loss : losses.all()) {
            Kind kind = ifFree(loss.trace()).kind();
            if (kind.revives()) {
                loss.wreck().markReplaced(reviver.era().nowUs());
                replaced.add(loss.wreck());
            } else if (kind == Kind.DELETED && !rescue.bury(loss.wreck())) {
                verdicts.addProblem(loss.trace().name(), "the catalog did not confirm that its name is free");
            }
        }
        rescue.seal(replaced);
        verdicts.addNotes(reviver.notes());
        settle(losses, unlisted, new Docket(operator, judge, verdicts, Plan.Rows.NONE, reviver));
        text.append(verdicts.describeTally(reviver.era().firstEpoch(), "recovered"));
        result.put("recovery", verdicts.tally(reviver.era().firstEpoch()));
    }

    private void settle(Losses losses, List<Trace> unlisted, Docket docket) {
        try (Progress progress =
                console.progress("volumes handled", losses.all().size())) {
            long seen = 0;
            for (Loss loss : losses.all()) {
                docket.add(loss.trace(), loss.wreck());
                progress.reach(++seen);
            }
            unlisted.forEach(trace -> docket.add(trace, null));
            docket.finish();
        }
    }

    private void handOver() {
        withoutCopy.forEach(note -> text.append(note + "\n"));
        result.put("without_copy", withoutCopy);
        rescue.clearance().clear(toClear);
        rescue.clearance().notes().forEach(note -> text.append(note + "\n"));
        result.put("hand_overs", rescue.clearance().notes());
    }

    private Verdict ifFree(Trace trace) {
        return judge.verdict(trace, NameUse.FREE);
    }
}
