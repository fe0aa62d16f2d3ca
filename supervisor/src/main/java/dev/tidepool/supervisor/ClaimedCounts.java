package dev.tidepool.supervisor;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A copy's {@link Progress}, as its server's claim gives it. Times are in seconds since 1970, by that server's clock.
 *
 * @param savedAt no earlier than the save of these counts
 * @param readAt no later than the reading of the claim
 */
public record ClaimedCounts(long epoch, long own, long heard, long savedAt, long readAt, String peer) {
    /** How far a server's clock may be behind its peer's. */
    private static final long SLACK_SECONDS = 10;

    private static final Pattern FORM = Pattern.compile("([1-8]?\\d{1,18})/".repeat(5) + "(.*)", Pattern.DOTALL);

    /** Null if the text is not of that form. */
    public static @Nullable ClaimedCounts parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            return null;
        }
        return new ClaimedCounts(
                Long.parseLong(parts.group(1)),
                Long.parseLong(parts.group(2)),
                Long.parseLong(parts.group(3)),
                Long.parseLong(parts.group(4)),
                Long.parseLong(parts.group(5)),
                parts.group(6));
    }

    public String text() {
        return epoch + "/" + own + "/" + heard + "/" + savedAt + "/" + readAt + "/" + peer;
    }

    /** A pair serves on without its cell, so a count that was heard after the other claim was read says nothing of it. */
    public boolean wereSavedBefore(ClaimedCounts other) {
        return savedAt + SLACK_SECONDS < Math.min(readAt, other.readAt);
    }
}
