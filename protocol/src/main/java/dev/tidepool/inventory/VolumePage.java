package dev.tidepool.inventory;

import dev.tidepool.cell.VolumeRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some volumes, in the order of their names. It may be short or empty although more follow.
 *
 * @param next where the next page starts, or null if this is the last
 * @param complete false if too many nodes were silent, or have lost their disks, to rule out that a volume is missing
 */
public record VolumePage(List<Volume> volumes, @Nullable String next, boolean complete) {
    public static final VolumePage UNANSWERED = new VolumePage(List.of(), null, false);

    /** The record is from some moment of the call. It is null if the cell did not answer, so that it may not match. */
    public record Volume(String name, @Nullable VolumeRecord record) {}
}
