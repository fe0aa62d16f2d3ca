package dev.tidepool.cli.command.recovery;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.recovery.Image;

/**
 * What is left of a volume, apart from the servers' claims.
 *
 * @param decided the last record that is known to have been granted. The image's may be only a vote
 * @param cluster the id of the one that had it
 */
record Trace(Source source, Image image, VolumeRecord decided, long cluster) {
    enum Source {
        /** The backup that is being restored. */
        BACKUP,
        LOST_CELL,
        /** A lost cell, in which a survivor has voted for the volume's deletion. */
        DELETION_VOTED,
        DELETION_DECIDED,
        /** Neither the backup that is being restored nor the catalog that is being recovered has it. */
        UNLISTED
    }

    static Trace of(Source source, Image image, long cluster) {
        return new Trace(source, image, image.record(), cluster);
    }

    static Trace ofName(String name, long cluster) {
        return of(Source.UNLISTED, Image.blank(name, 0), cluster);
    }

    String name() {
        return image.name();
    }

    boolean isLost() {
        return source != Source.BACKUP && source != Source.UNLISTED;
    }
}
