package dev.tidepool.server.supervisor;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.VolumeRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a server keeps of one volume, in the folder that has the blocks.
 *
 * @param mirror the server that an attach from the record's epoch may name. That server saves its own name here
 * @param firstEpoch of the volume whose blocks these are, or 0 if there are none
 * @param whole whether they include every acknowledged write
 * @param cluster the id of the one that gave the record
 * @param twin is saved only while the agent is stopped
 */
public record Saved(
        String volume,
        VolumeRecord record,
        @Nullable String mirror,
        long firstEpoch,
        boolean whole,
        long cluster,
        @Nullable Twin twin) {
    /** A restore, a recovery or a forced deletion takes its epoch from the time in microseconds, and so skips far more. */
    private static final long MAX_MISSED_EPOCHS = 1 << 16;

    /** The other end of a link that left both copies the same, and that link's ticket. */
    public record Twin(String server, long ticket) {}

    static Saved nothing(String volume) {
        return new Saved(volume, new VolumeRecord(0, "", null), null, 0, false, 0, null);
    }

    /**
     * Whether the name's entry proves that this volume was deleted. No two volumes of a name share an epoch, so a
     * deletion in the record's epoch or a later one was of this volume, or of one that followed its deletion.
     */
    boolean isDeletedBy(CatalogEntry entry, long entrysCluster) {
        long deletedIn = entry.location() == null ? entry.epoch() : entry.epoch() - 2;
        long missed = deletedIn - record.epoch();
        return cluster == entrysCluster && !entry.isFolded() && missed >= 0 && missed < MAX_MISSED_EPOCHS;
    }

    Saved withBlocks(long first, boolean all) {
        return new Saved(volume, record, mirror, first, all, cluster, twin);
    }

    Saved withMirror(String server) {
        return new Saved(volume, record, server, firstEpoch, whole, cluster, twin);
    }

    Saved withTwin(@Nullable Twin other) {
        return new Saved(volume, record, mirror, firstEpoch, whole, cluster, other);
    }
}
