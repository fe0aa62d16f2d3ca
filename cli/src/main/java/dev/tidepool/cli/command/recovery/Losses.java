package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.BackupFile;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Wreck;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The volumes that have lost their majority, each with the newest state that a survivor or a backup has. */
final class Losses {
    private final NavigableMap<String, Loss> byName = new TreeMap<>();

    /**
     * One lost volume, and what it would come back with.
     *
     * @param decided the last record that is known to have been granted, which the image's may not be
     * @param note what else the operator must know of that image, or empty
     */
    record Loss(Wreck wreck, Image image, VolumeRecord decided, String note) {
        String describe() {
            VolumeRecord record = image.record();
            return "lost: " + image.name() + ", " + wreck.survivors() + " survivors: "
                    + (image.isBlank()
                            ? "no record and no keys are left"
                            : "anything after epoch " + record.epoch() + ", primary " + record.primary()
                                    + " may be lost, and so may key writes")
                    + (note.isEmpty() ? "" : "; " + note) + "\n";
        }
    }

    Losses(List<Wreck> lost) {
        lost.forEach(wreck ->
                byName.put(wreck.name(), new Loss(wreck, wreck.image(), wreck.decidedRecord(), noteOn(wreck))));
    }

    private static String noteOn(Wreck wreck) {
        if (wreck.deleted()) {
            return "it was being deleted, so delete it again if that was confirmed";
        }
        return wreck.recordIsUndecided() ? "this record is only a vote that may have lost, so ask both copies" : "";
    }

    void compareWith(BackupFile backup, long clusterId) {
        backup.forEach(saved -> byName.computeIfPresent(saved.name(), (name, loss) -> {
            if (loss.wreck().yieldsTo(saved, backup.cover().heading().clusterId() == clusterId)) {
                return new Loss(loss.wreck(), saved, saved.record(), "");
            }
            return loss.image().isBlank()
                    ? new Loss(
                            loss.wreck(),
                            loss.image(),
                            loss.decided(),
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
