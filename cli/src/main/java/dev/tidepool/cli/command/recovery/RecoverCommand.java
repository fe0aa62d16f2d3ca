package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Copies;
import dev.tidepool.cli.admin.Harvester;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Rescue;
import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.command.recovery.Losses.Loss;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Timeouts;
import dev.tidepool.recovery.ShardRebuild;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.roster.ShutOuts;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover",
        header = "Replace cells that have lost their majority for good. It can lose data.",
        description = {
            "First start every node whose disk is left, and `remove` those whose disks are destroyed; every other node must answer. A cell with 4 surviving members is never replaced, but is taken from barred and removed servers, as by `bar`. The survivors of the others stop voting, and a new cell takes over the newest state that any of them has. What only the lost members had confirmed is lost. A member on an old disk, or on a copied folder that no witness confirms, is no survivor, but its state is used. So this also revives a cluster that was restored from files.",
            "",
            "Recover the catalog before the volumes. Only one recovery can run at a time; after one that was killed, give --take-over. Exits with 5 while something stays lost.",
            "",
            CopiesOptions.HELP
        })
public final class RecoverCommand extends ClusterCommand {

    @Mixin
    private final CopiesOptions copies = new CopiesOptions();

    @Parameters(paramLabel = "catalog|volumes", description = "What to recover.")
    private Part part = Part.CATALOG;

    @Option(
            names = "--backup",
            paramLabel = "FILE",
            description =
                    "For volumes: use this backup where it is newer than the survivors, and take its servers, bars and revocations.")
    private @Nullable Path backup;

    @Option(names = "--accept-loss", description = "For the catalog: rebuild the lost shards from the nodes' replicas.")
    private boolean acceptLoss;

    @Mixin
    private final KeepOptions keep = new KeepOptions();

    @Option(names = "--take-over", description = "Give your word that the recovery which holds the cluster has ended.")
    private boolean takeOver;

    enum Part {
        CATALOG,
        VOLUMES
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean named = copies.decide();
        ShardRebuild.Word word = keep.word();
        if (part == Part.CATALOG
                ? copies.areGiven() || backup != null
                : acceptLoss || !word.equals(ShardRebuild.Word.NONE)) {
            throw new BadInputException(
                    "the catalog takes --accept-loss, --keep, --drop and --keep-all, and volumes take"
                            + " --claims, --plan, --copies, --trust-records and --backup");
        }
        try (BackupFile saved = backup == null ? null : BackupFile.open(backup);
                Operator operator = cluster.operator();
                var rescue = new Rescue(operator)) {
            if (named || acceptLoss) {
                rescue.takeTurn(takeOver);
            }
            List<String> onCopies = rescue.findCopies();
            if (!onCopies.isEmpty()) {
                console.note(Words.some(onCopies) + " run on copied folders, so their seats count as lost."
                        + " All that happened after the copies were made may be missing, failovers included.");
            }
            NavigableMap<Integer, Wreck> lostShards = rescue.lostShards();
            if (part == Part.CATALOG) {
                NavigableMap<Integer, ShardRebuild> rebuilds = rescue.planRebuilds(lostShards, word);
                keep.checkAgainst(rebuilds.values());
                return recoverCatalog(rescue, rebuilds);
            }
            if (!lostShards.isEmpty()) {
                throw new CommandFailure(
                        Exit.NOT_APPLIED,
                        lostShards.size() + " catalog shards are lost; `tidepool recover catalog` comes first");
            }
            return recoverVolumes(operator, rescue, named, saved, /* rosterMayBeOlder= */ !onCopies.isEmpty());
        }
    }

    private int recoverCatalog(Rescue rescue, NavigableMap<Integer, ShardRebuild> lost) throws InterruptedException {
        boolean acts = acceptLoss && !lost.isEmpty();
        List<CellInDoubt> inDoubt = lost.values().stream()
                .flatMap(shard -> shard.doubts().stream())
                .map(CellInDoubt::of)
                .toList();
        var doubts = new ArrayList<>(inDoubt.stream().map(CellInDoubt::describe).toList());
        var leftLost = new ArrayList<Integer>();
        if (acts) {
            try (Progress progress = console.progress("shards rebuilt", lost.size())) {
                leftLost.addAll(rescue.rebuild(lost, copies.past(null), progress::reach));
            }
            doubts.addAll(rescue.clearance().notes());
        }
        boolean rebuilt = acts && leftLost.isEmpty();
        var text = new StringBuilder(
                lost.size() + " catalog shards have lost their majority" + (rebuilt ? ", and are rebuilt\n" : "\n"));
        if (!lost.isEmpty()) {
            text.append(
                    "a volume that left no trace on any node is forgotten, and one whose deletion left none comes back\n"
                            + (acts ? "" : "nothing was changed; to rebuild them, give --accept-loss\n"));
        }
        doubts.forEach(doubt -> text.append(doubt + "\n"));
        if (!inDoubt.isEmpty()) {
            text.append("ask the volumes' owners and servers; --keep-all keeps each cell that has no rival\n");
        }
        if (!leftLost.isEmpty()) {
            text.append("still lost, for names that are in doubt or not handed over: "
                    + Words.count(leftLost.size(), "shard"));
        }
        console.result(
                text.toString(),
                Map.of(
                        "lost_shards",
                        lost.keySet(),
                        "rebuilt",
                        rebuilt,
                        "left_lost",
                        leftLost,
                        "doubts",
                        doubts,
                        "in_doubt",
                        inDoubt));
        return rebuilt || lost.isEmpty() ? Exit.OK : Exit.UNHEALTHY;
    }

    private int recoverVolumes(
            Operator operator, Rescue rescue, boolean acts, @Nullable BackupFile file, boolean rosterMayBeOlder)
            throws InterruptedException {
        BackupFile.Heading saved = file == null ? null : file.cover().heading();
        copies.findSilentServers(operator, saved, rescue.namesInRebuiltShards());
        var harvester = new Harvester(operator, console);
        ShutOuts shutOuts = operator.fromRoster(ShutOuts::of);
        var toClear = new TreeMap<String, VolumeRecord>();
        // A run that was killed may have made some of these, and told nobody.
        var withoutCopy = new ArrayList<String>();
        var wentBack = new ArrayList<String>();
        // It only picks the cells to examine, so a slow one costs nothing but a closer look.
        Harvester.Gaps gaps = harvester.findSilent(Duration.ofNanos(Timeouts.BUSY_NS), image -> {
            if (copies.excuse(image.name()) > image.record().epoch()) {
                wentBack.add(image.name());
            }
            Reviver.noteStandIn(image.name(), image.record().primary(), withoutCopy);
            if (shutOuts.touch(image.record())
                    || (saved != null && saved.shutOuts().touch(image.record()))) {
                toClear.put(image.name(), image.record());
            }
        });
        gaps.unread().forEach(volume -> copies.excuse(volume.name()));
        if (gaps.unlistedShards().isEmpty()) {
            copies.requireAllRowsIn("the catalog");
        }
        List<Wreck> silent = rescue.examine(gaps.unread());
        List<String> waiting = silent.stream()
                .filter(wreck -> !wreck.isLost())
                .map(Wreck::name)
                .toList();
        var losses = new Losses(silent.stream().filter(Wreck::isLost).toList());
        if (file != null) {
            losses.compareWith(file, cluster.read().clusterId());
        }
        copies.writePlan(rows -> losses.all().forEach(loss -> rows.add(loss.image(), loss.decided(), loss.note())));
        var text = new StringBuilder(losses.all().size() + " volumes have lost their majority\n");
        losses.all().forEach(loss -> text.append(loss.describe()));
        waiting.forEach(name -> text.append(
                "left alone: " + name + " was not read, but 4 or more members survive; see `tidepool explain`\n"));
        gaps.unlistedShards()
                .forEach(shard -> text.append("not examined: catalog shard " + shard + " did not answer\n"));
        var result = new TreeMap<String, Object>(
                Map.of("lost", losses.names(), "left_alone", waiting, "unlisted_shards", gaps.unlistedShards()));
        wentBack.forEach(name -> text.append("rolled back: " + name + ": " + Reviver.WENT_BACK + "\n"));
        result.put("rolled_back", wentBack);
        result.put("silent_servers", copies.silentServers());
        List<Loss> chosen = losses.all().stream()
                .filter(loss -> acts && copiesOf(loss) != null)
                .toList();
        boolean whole =
                waiting.isEmpty() && wentBack.isEmpty() && gaps.unlistedShards().isEmpty();
        // A backup's bars and revocations count even if no volume is lost.
        if (!chosen.isEmpty() || (acts && saved != null)) {
            Reviver.Tally tally = replace(operator, rescue, chosen, saved, rosterMayBeOlder);
            text.append(CopiesOptions.describe(tally, "recovered"));
            result.put("recovery", tally);
            whole &= tally.problems().isEmpty();
        }
        if (acts) {
            text.append(copies.describeStrayClaims("the catalog"));
            withoutCopy.forEach(note -> text.append(note + "\n"));
            result.put("without_copy", withoutCopy);
            // The cluster may not have taken each of the backup's bars.
            ShutOuts taken = operator.fromRoster(ShutOuts::of);
            toClear.values().removeIf(record -> !taken.touch(record));
            rescue.clearance().clear(List.copyOf(toClear.keySet()));
            rescue.clearance().notes().forEach(note -> text.append(note + "\n"));
            result.put("hand_overs", rescue.clearance().notes());
            whole &= rescue.clearance().isComplete();
        }
        int unnamed = losses.all().size() - chosen.size();
        if (unnamed > 0) {
            text.append(unnamed + " stay lost until --claims, --copies or --trust-records tells who holds them");
        }
        console.result(text.toString(), result);
        return whole && unnamed == 0 ? Exit.OK : Exit.UNHEALTHY;
    }

    private @Nullable Copies copiesOf(Loss loss) {
        return copies.of(loss.image(), loss.decided());
    }

    private Reviver.Tally replace(
            Operator operator,
            Rescue rescue,
            List<Loss> chosen,
            BackupFile.@Nullable Heading saved,
            boolean rosterMayBeOlder)
            throws InterruptedException {
        Function<Loss, Copies> holders = loss -> Objects.requireNonNull(copiesOf(loss));
        Reviver.Needs needs = copies.needs();
        chosen.forEach(loss -> needs.add(loss.image(), holders.apply(loss)));
        rescue.requireNodes();
        var reviver = Reviver.begin(operator, saved, needs, copies.past(saved), rosterMayBeOlder);
        List<Loss> admitted = chosen.stream()
                .filter(loss -> reviver.admits(loss.image(), holders.apply(loss)))
                .toList();
        admitted.forEach(loss -> loss.wreck().markReplaced(reviver.nowUs()));
        rescue.seal(admitted.stream().map(Loss::wreck).toList());
        try (Progress progress = console.progress("volumes recovered", admitted.size())) {
            for (int i = 0; i < admitted.size(); i++) {
                Loss loss = admitted.get(i);
                reviver.add(loss.image(), holders.apply(loss), loss.wreck());
                progress.reach(i + 1L);
            }
            return reviver.finish();
        }
    }
}
