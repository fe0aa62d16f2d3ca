package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.admin.Harvester;
import dev.tidepool.cli.admin.NewEra;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Rescue;
import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.cli.command.ClusterCommand;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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
            "First start every node whose disk is left, and `remove` those whose disks are destroyed; every other node must answer. A cell with 4 surviving members is never touched. The survivors of the others stop voting, and a new cell takes over the newest state that any of them has. What only the lost members had confirmed is lost. A member on an old disk, or on a copied folder that no witness confirms, is no survivor, but its state is used. So this also revives a cluster that was restored from files.",
            "",
            "Recover the catalog before the volumes. Only one recovery can run at a time; after one that was killed, give --take-over. Exits with 5 while something stays lost.",
            "",
            CopiesOptions.HELP
        })
public final class RecoverCommand extends ClusterCommand {
    /** It only picks the cells to examine, so a slow one costs nothing but a closer look. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    @Mixin
    private final CopiesOptions copies = new CopiesOptions();

    @Parameters(paramLabel = "catalog|volumes", description = "What to recover.")
    private Part part = Part.CATALOG;

    @Option(
            names = "--backup",
            paramLabel = "FILE",
            description = "For volumes: use this backup where it is newer than the survivors.")
    private @Nullable Path backup;

    @Option(names = "--accept-loss", description = "For the catalog: rebuild the lost shards from the nodes' replicas.")
    private boolean acceptLoss;

    @Option(names = "--take-over", description = "Give your word that the recovery which holds the cluster has ended.")
    private boolean takeOver;

    enum Part {
        CATALOG,
        VOLUMES
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean named = copies.decide();
        if (part == Part.CATALOG ? named || backup != null : acceptLoss) {
            throw new BadInputException(
                    "the catalog takes --accept-loss, and volumes take --copies, --trust-records and --backup");
        }
        try (Operator operator = cluster.operator();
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
                return recoverCatalog(rescue, lostShards);
            }
            if (!lostShards.isEmpty()) {
                throw new CommandFailure(
                        Exit.NOT_APPLIED,
                        lostShards.size() + " catalog shards are lost; `tidepool recover catalog` comes first");
            }
            return recoverVolumes(operator, rescue, named);
        }
    }

    private int recoverCatalog(Rescue rescue, NavigableMap<Integer, Wreck> lost) {
        boolean acts = acceptLoss && !lost.isEmpty();
        if (acts) {
            try (Progress progress = console.progress("shards rebuilt", lost.size())) {
                rescue.rebuild(lost, progress::reach);
            }
        }
        String text = lost.size() + " catalog shards have lost their majority" + (acts ? ", and are rebuilt\n" : "\n");
        if (!lost.isEmpty()) {
            text +=
                    "a volume that left no trace on any node is forgotten, and one whose deletion left none comes back\n"
                            + (acts ? "" : "nothing was changed; to rebuild them, give --accept-loss");
        }
        console.result(text, Map.of("lost_shards", lost.keySet(), "rebuilt", acts));
        return acts || lost.isEmpty() ? Exit.OK : Exit.UNHEALTHY;
    }

    private int recoverVolumes(Operator operator, Rescue rescue, boolean acts) {
        Harvester.Gaps gaps = new Harvester(operator, console).findSilent(READ_TIMEOUT);
        var lost = new TreeMap<String, Wreck>();
        var waiting = new ArrayList<String>();
        for (Wreck wreck : rescue.examine(gaps.unread())) {
            if (wreck.isLost()) {
                lost.put(wreck.name(), wreck);
            } else {
                waiting.add(wreck.name());
            }
        }
        var images = new TreeMap<String, Image>();
        lost.forEach((name, wreck) -> images.put(name, wreck.image()));
        if (backup != null) {
            BackupFile.read(
                    backup,
                    saved -> images.computeIfPresent(
                            saved.name(),
                            (name, own) ->
                                    Objects.requireNonNull(lost.get(name)).imageOr(saved)));
        }
        copies.writePlan(images.values()::forEach);
        var text = new StringBuilder(lost.size() + " volumes have lost their majority\n");
        lost.forEach((name, wreck) -> text.append(describe(wreck, Objects.requireNonNull(images.get(name)))));
        waiting.forEach(name -> text.append(
                "left alone: " + name + " was not read, but 4 or more members survive; see `tidepool explain`\n"));
        gaps.unlistedShards()
                .forEach(shard -> text.append("not examined: catalog shard " + shard + " did not answer\n"));
        var result = new TreeMap<String, Object>(
                Map.of("lost", lost.keySet(), "left_alone", waiting, "unlisted_shards", gaps.unlistedShards()));
        long left = lost.size();
        if (acts && left > 0) {
            Reviver.Tally tally = replace(operator, rescue, lost, images);
            text.append(CopiesOptions.describe(tally, "recovered"));
            result.put("recovery", tally);
            left -= tally.revived() + tally.existed();
        }
        if (left > 0) {
            text.append(left + " stay lost until --copies names their copies"
                    + (acts ? "" : ", or --trust-records is given"));
        }
        console.result(text.toString(), result);
        return left == 0 && waiting.isEmpty() && gaps.unlistedShards().isEmpty() ? Exit.OK : Exit.UNHEALTHY;
    }

    private Reviver.Tally replace(
            Operator operator, Rescue rescue, Map<String, Wreck> lost, Map<String, Image> images) {
        List<Image> chosen = images.values().stream()
                .filter(image -> copies.of(image) != null)
                .toList();
        Function<Image, Wreck> wreckOf = image -> Objects.requireNonNull(lost.get(image.name()));
        rescue.requireRoom();
        var reviver = new Reviver(operator, NewEra.begin(operator, Instant.EPOCH));
        rescue.seal(chosen.stream().map(wreckOf).toList());
        try (Progress progress = console.progress("volumes recovered", chosen.size())) {
            for (int i = 0; i < chosen.size(); i++) {
                Image image = chosen.get(i);
                reviver.add(image, Objects.requireNonNull(copies.of(image)), wreckOf.apply(image));
                progress.reach(i + 1L);
            }
            return reviver.finish();
        }
    }

    private static String describe(Wreck wreck, Image image) {
        VolumeRecord record = image.record();
        return "lost: " + image.name() + ", " + wreck.survivors() + " survivors: "
                + (image.isBlank()
                        ? "no record and no keys are left"
                        : "anything after epoch " + record.epoch() + ", primary " + record.primary()
                                + " may be lost, and so may key writes")
                + (wreck.deleted() ? "; it was being deleted, so delete it again\n" : "\n");
    }
}
