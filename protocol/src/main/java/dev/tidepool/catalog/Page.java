package dev.tidepool.catalog;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.roster.RosterView;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Some volumes of one shard, in the byte order of their names. Each page is a linearizable read of its own.
 *
 * @param shards how many shards the catalog has
 * @param more whether this shard has volumes after the last of these
 */
public record Page(int shards, List<Volume> volumes, boolean more) implements Writable {
    /** About 12 KB with short names. */
    private static final int MAX_VOLUMES = 256;

    /** A volume, and where its cell was last said to be. */
    public record Volume(String name, Location location) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.text(name).value(location);
        }
    }

    /** Every volume that a shard's keys list. */
    public static List<Volume> allOf(Keys shard) {
        return listed(shard, Bytes.EMPTY, Integer.MAX_VALUE);
    }

    private static List<Volume> listed(Keys shard, Bytes after, int most) {
        var volumes = new ArrayList<Volume>();
        shard.forEach((key, value) -> {
            if (volumes.size() < most && key.compareTo(after) > 0) {
                Location location = CatalogEntry.decode(value).location();
                if (location != null) {
                    volumes.add(new Volume(new String(key.toArray(), StandardCharsets.UTF_8), location));
                }
            }
        });
        return volumes;
    }

    static Page of(int shards, Keys shard, String after) {
        List<Volume> volumes = listed(shard, Bytes.utf8(after), MAX_VOLUMES + 1);
        boolean more = volumes.size() > MAX_VOLUMES;
        return new Page(shards, more ? volumes.subList(0, MAX_VOLUMES) : volumes, more);
    }

    static Page read(WireReader in) {
        return new Page(
                in.upTo(RosterView.MAX_SHARDS),
                in.list(each -> new Volume(each.text(), Location.read(each))),
                in.bool());
    }

    @Override
    public void write(WireWriter out) {
        out.varint(shards).list(volumes).bool(more);
    }
}
