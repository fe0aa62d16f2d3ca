package dev.tidepool.inventory;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.topology.Names;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of the volumes that meet all its conditions. Bad input throws {@link IllegalArgumentException}.
 *
 * @param prefix of their names; empty for any
 * @param server one that has a copy, as primary or secondary
 * @param oneCopy whether they must have no secondary
 * @param after the {@link VolumePage#next} of the page before, or empty
 */
public record VolumeQuery(String prefix, @Nullable String server, boolean oneCopy, String after, int limit) {
    public static final int MAX_LIMIT = 1_000;
    public static final VolumeQuery ALL = new VolumeQuery("", null, false, "", MAX_LIMIT);

    public VolumeQuery {
        if (!prefix.isEmpty()) {
            Names.check("volume", prefix);
        }
        if (server != null) {
            Names.check("server", server);
        }
        Cursor.parse(after);
        if (limit < 1 || limit > MAX_LIMIT) {
            throw new IllegalArgumentException("a page has 1 to " + MAX_LIMIT + " volumes");
        }
    }

    public VolumeQuery withPrefix(String start) {
        return new VolumeQuery(start, server, oneCopy, after, limit);
    }

    public VolumeQuery onServer(String name) {
        return new VolumeQuery(prefix, name, oneCopy, after, limit);
    }

    public VolumeQuery withOneCopy() {
        return new VolumeQuery(prefix, server, true, after, limit);
    }

    public VolumeQuery startingAfter(String next) {
        return new VolumeQuery(prefix, server, oneCopy, next, limit);
    }

    public VolumeQuery limitedTo(int most) {
        return new VolumeQuery(prefix, server, oneCopy, after, most);
    }

    public boolean hasConditions() {
        return !prefix.isEmpty() || server != null || oneCopy;
    }

    boolean matches(VolumeRecord record) {
        return (server == null || record.hasCopyOn(server)) && (!oneCopy || record.secondary() == null);
    }
}
