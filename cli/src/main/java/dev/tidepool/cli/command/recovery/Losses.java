package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.cli.command.recovery.Trace.Source;
import dev.tidepool.recovery.Wreck;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The volumes that have lost their majority, each with the newest state that a survivor or a backup has. */
final class Losses {
    private final NavigableMap<String, Loss> byName = new TreeMap<>();
    private final long clusterId;

    /**
     * One lost volume, and what it would come back with.
     *
     * @param note what else the operator must know of that image, or empty
     */
    record Loss(Wreck wreck, Trace trace, String note) {
        String describe() {
            VolumeRecord record = trace.decided();
            return "lost: " + trace.name() + ", " + wreck.survivors() + " survivors: "
                    + (trace.image().isBlank()
                            ? "no record and no keys are left"
                            : "anything after epoch " + record.epoch() + ", primary " + record.primary()
                                    + " may be lost, and so may key writes")
                    + (note.isEmpty() ? "" : "; " + note) + "\n";
        }
    }

    Losses(List<Wreck> lost, long clusterId) {
        this.clusterId = clusterId;
        for (Wreck wreck : lost) {
            var trace = new Trace(sourceOf(wreck), wreck.image(), wreck.decidedRecord(), clusterId);
            byName.put(wreck.name(), new Loss(wreck, trace, ""));
        }
    }

    private static Source sourceOf(Wreck wreck) {
        CellState newest = wreck.newest();
        if (newest != null && newest.deleted()) {
            return Source.DELETION_DECIDED;
        }
        return wreck.deleted() ? Source.DELETION_VOTED : Source.LOST_CELL;
    }

    void compareWith(BackupFile backup) {
        backup.forEach(saved -> byName.computeIfPresent(saved.name(), (name, loss) -> {
            if (loss.wreck.yieldsTo(saved, backup.cover().heading().clusterId() == clusterId)) {
                // No backup of a cell is later than that cell's deletion.
                Source source = saved.cell() == loss.wreck.cell() ? loss.trace.source() : Source.LOST_CELL;
                return new Loss(loss.wreck, Trace.of(source, saved, clusterId), "");
            }
            return loss.trace.image().isBlank()
                    ? new Loss(
                            loss.wreck,
                            loss.trace,
                            "the backup has it from an earlier cell, perhaps a deleted volume's. If you want"
                                    + " that, `delete --force` this one, and restore it")
                    : loss;
        }));
    }

    Set<String> names() {
        return byName.keySet();
    }

    Collection<Loss> all() {
        return byName.values();
    }
}
