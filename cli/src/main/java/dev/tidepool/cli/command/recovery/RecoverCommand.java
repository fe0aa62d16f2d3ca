package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Rescue;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.recovery.ShardRebuild;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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

    @Mixin
    private final KeyOption key = new KeyOption();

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
        try (BackupFile saved = backup == null ? null : key.open(backup, cluster);
                Operator operator = cluster.operator();
                var rescue = new Rescue(operator)) {
            if (named || acceptLoss) {
                rescue.takeTurn(takeOver);
            }
            List<String> onCopies = rescue.findCopies();
            if (!onCopies.isEmpty()) {
                console.note(Words.some(onCopies) + " run on copied or old folders, so their seats count as lost."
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
            boolean rosterMayBeOlder = !onCopies.isEmpty();
            BackupFile.Heading heading =
                    saved == null ? BackupFile.Heading.EMPTY : saved.cover().heading();
            Judge judge = copies.judge(operator, cluster.read().clusterId(), heading, rosterMayBeOlder);
            return new VolumeRecovery(operator, rescue, console, copies, judge, saved).run(named, rosterMayBeOlder);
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
}
