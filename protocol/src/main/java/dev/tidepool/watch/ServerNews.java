package dev.tidepool.watch;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.rpc.Denial;
import org.jspecify.annotations.Nullable;

/**
 * One item of the stream that follows a storage server. It can be late, so it permits nothing.
 *
 * @param refusal what stands against the follower's credential, if that is why it is behind
 */
public record ServerNews(
        Kind kind,
        @Nullable String volume,
        @Nullable VolumeRecord record,
        @Nullable Denial refusal) {
    /** The first three name a volume, and the first two have its record. */
    public enum Kind {
        /** The volume has a copy on the server. It is new to the stream, or in a higher epoch. */
        HELD,
        /** The volume goes on without the server. */
        LEFT,
        DELETED,
        /** All the server's volumes have been told, and news is heard. */
        CURRENT,
        /** Volumes or news may be missing until the next {@link #CURRENT}. The stream goes on trying. */
        BEHIND,
        /** In place of {@link #CURRENT}: no node in reach knows the server, and no volume names it. It may yet be added. */
        NO_SUCH_SERVER
    }
}
