package dev.tidepool.server.supervisor;

import dev.tidepool.cell.VolumeRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a server keeps of one volume, in the folder that has the blocks.
 *
 * @param mirror the server that an attach from the record's epoch may name. That server saves its own name here
 * @param firstEpoch of the volume whose blocks these are, or 0 if there are none
 * @param whole whether they include every acknowledged write
 */
public record Saved(
        String volume, VolumeRecord record, @Nullable String mirror, long firstEpoch, boolean whole) {
    static Saved nothing(String volume) {
        return new Saved(volume, new VolumeRecord(0, "", null), null, 0, false);
    }

    Saved withBlocks(long first, boolean all) {
        return new Saved(volume, record, mirror, first, all);
    }

    Saved withMirror(String server) {
        return new Saved(volume, record, server, firstEpoch, whole);
    }
}
