package dev.tidepool.catalog;

import dev.tidepool.cell.CellState;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Names;
import java.util.stream.IntStream;

/** How names are divided among shards. The hash and the cells' names are stored, so they never change. */
public final class Shards {
    /** The roster setting that holds the number of shards. */
    public static final String COUNT_SETTING = "catalog.shards";

    /** What the most shards have room for, whatever the names' length. */
    public static final int MOST_VOLUMES = 20_000_000;

    private static final String NAME_PREFIX = CellState.SYSTEM_PREFIX + "catalog/";

    /** A shard is rewritten whole, so it should be small. With 12-byte names it can grow to nine times this. */
    private static final int VOLUMES_PER_SHARD = 512;

    private static final int FEWEST = 64;

    private Shards() {}

    /** The number of shards to found a cluster with. */
    public static int countFor(long expectedVolumes) {
        int count = FEWEST;
        while (count < RosterView.MAX_SHARDS && (long) count * VOLUMES_PER_SHARD < expectedVolumes) {
            count *= 2;
        }
        return count;
    }

    /** The number of shards, or 0 if this copy of the roster has no catalog yet. */
    public static int count(RosterView roster) {
        String count = roster.setting(COUNT_SETTING);
        return count != null && count.matches("[0-9]{1,5}") ? Integer.parseInt(count) : 0;
    }

    /** Whether founding has ended: every shard has a location. */
    public static boolean allRecorded(RosterView roster) {
        return count(roster) > 0 && IntStream.range(0, count(roster)).allMatch(shard -> roster.shard(shard) != null);
    }

    /** A name's shard is its key modulo the number of shards, which an asker need not know. */
    public static int keyOf(String volume) {
        return Names.shardKey(volume);
    }

    public static String cellName(int shard) {
        return NAME_PREFIX + shard;
    }

    /** The number of the shard that this is a state of, or -1. */
    public static int numberOf(CellState state) {
        return state.name().startsWith(NAME_PREFIX)
                ? Integer.parseInt(state.name().substring(NAME_PREFIX.length()))
                : -1;
    }
}
