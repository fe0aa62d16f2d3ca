package dev.tidepool.cli.command.recovery;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.recovery.ShardRebuild;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The operator's word on the cells that a rebuild of the catalog leaves in doubt. */
final class KeepOptions {
    @Option(
            names = "--keep",
            paramLabel = "CELL",
            split = ",",
            description = "For the catalog: cells in doubt that had their names.")
    private List<String> kept = new ArrayList<>();

    @Option(
            names = "--drop",
            paramLabel = "CELL",
            split = ",",
            description =
                    "For the catalog: cells in doubt that were deleted or never created. Their records and keys are lost.")
    private List<String> dropped = new ArrayList<>();

    @Option(
            names = "--keep-all",
            description =
                    "For the catalog: keep each cell in doubt that has no rival. Volumes whose creation was stopped come to exist.")
    private boolean keepAll;

    ShardRebuild.Word word() {
        var word = new ShardRebuild.Word(ids(kept), ids(dropped), keepAll);
        if (!Collections.disjoint(word.kept(), word.dropped())) {
            throw new BadInputException("--keep and --drop name the same cell");
        }
        return word;
    }

    /** Beside --keep-all, a mistyped --drop would bring back the very volume that it was meant to keep deleted. */
    void checkAgainst(Collection<ShardRebuild> lost) {
        for (long cell : ids(dropped)) {
            if (keepAll && !lost.isEmpty() && lost.stream().noneMatch(shard -> shard.weighs(cell))) {
                throw new BadInputException("--drop names " + HexFormat.of().toHexDigits(cell)
                        + ", which is no cell of a lost shard; correct it, or leave it out if its shard is rebuilt");
            }
        }
    }

    private static Set<Long> ids(List<String> cells) {
        if (!cells.stream().allMatch(cell -> cell.matches("\\p{XDigit}{16}"))) {
            throw new BadInputException("--keep and --drop take a cell's 16 digits as they were printed");
        }
        return cells.stream().map(HexFormat::fromHexDigitsToLong).collect(Collectors.toSet());
    }
}
