package dev.tidepool.feed;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.rpc.Denial;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next part of the feed. A reader that takes pages one after another never sees a volume go back, even from an old
 * {@code next}. It may see a record again, and may miss one that the volume has already left.
 *
 * @param changes at most one for each volume
 * @param next where to go on. It is the call's own {@code after} if too few nodes have answered
 * @param current whether all changes that were granted before the call have now been told, apart from gaps
 * @param gap changes may be missing, as all are before the first page. List the volumes, and then go on
 * @param refusal what stood against the caller's credential or key, if that is why it has learned nothing
 */
public record FeedPage(
        List<Change> changes,
        String next,
        boolean current,
        boolean gap,
        @Nullable Denial refusal) {

    /** The record is from some moment of the call. It is null if there was no such volume then. */
    public record Change(String volume, @Nullable VolumeRecord record) {}

    /** For a call that has learned nothing. */
    public static FeedPage stillAt(String after) {
        return new FeedPage(List.of(), after, false, false, null);
    }

    public FeedPage explainedBy(Denial why) {
        return current || gap || !changes.isEmpty() ? this : new FeedPage(changes, next, false, false, why);
    }
}
