package dev.tidepool.harborline;

import dev.tidepool.cell.VolumeRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a copy believes of its volume.
 *
 * @param recruit a server that has every block, and that an {@code attach} in this epoch may have named, or may yet
 */
record Standing(VolumeRecord record, @Nullable String recruit) {
    static final Standing UNKNOWN = new Standing(new VolumeRecord(0, "", null), null);

    long epoch() {
        return record.epoch();
    }

    boolean isLedBy(String server) {
        return record.primary().equals(server);
    }

    /** Who else must have a block before the primary acknowledges it. */
    @Nullable
    String mirror() {
        return recruit != null ? recruit : record.secondary();
    }
}
