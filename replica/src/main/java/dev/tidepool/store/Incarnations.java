package dev.tidepool.store;

import dev.tidepool.consensus.Standing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The running incarnation, and the earlier ones that are not void. They are one row, so they change atomically. */
final class Incarnations {
    static final long KEY = 1;

    /** So many of the newest are kept, for the marks and rows that name a recent run. */
    private static final int NEWEST_KEPT = 256;

    /** Only releases before 0.4.0 gave these to seats, and kept no more than this. So no later start pushes one out. */
    private static final int OLDEST_KEPT = 257;

    static final Incarnations NONE = new Incarnations(0, List.of());

    private final int current;
    private final List<Earlier> newestFirst;

    private Incarnations(int current, List<Earlier> newestFirst) {
        this.current = current;
        this.newestFirst = newestFirst;
    }

    static Incarnations in(Tables tables) {
        byte[] row = tables.rows(Tables.OWN).get(KEY);
        if (row == null) {
            return NONE;
        }
        return new WireReader(row)
                .whole(in -> new Incarnations(in.int32(), in.list(one -> new Earlier(one.int32(), one.bool()))));
    }

    byte[] encode() {
        return new WireWriter()
                .int32(current)
                .list(newestFirst, (out, earlier) -> out.int32(earlier.id).bool(earlier.intact))
                .toArray();
    }

    /** 0 for {@link #NONE}. */
    int current() {
        return current;
    }

    Standing standing(int incarnation) {
        if (incarnation == current) {
            return Standing.CURRENT;
        }
        for (Earlier earlier : newestFirst) {
            if (earlier.id == incarnation) {
                return earlier.intact ? Standing.INTACT : Standing.SUSPECT;
            }
        }
        return Standing.VOID;
    }

    /** Draws a new incarnation. Unless the synced data is proven to be here, all earlier ones become suspect. */
    Incarnations next(RandomGenerator random, boolean proven) {
        int drawn = random.nextInt();
        while (drawn == 0 || standing(drawn) != Standing.VOID) {
            drawn = random.nextInt();
        }
        var all = new ArrayList<Earlier>();
        if (current != 0) {
            all.add(new Earlier(current, proven));
        }
        newestFirst.forEach(old -> all.add(new Earlier(old.id, old.intact && proven)));
        if (all.size() > NEWEST_KEPT + OLDEST_KEPT) {
            all.remove(NEWEST_KEPT);
        }
        return new Incarnations(drawn, all);
    }

    Incarnations vouched() {
        return new Incarnations(
                current,
                newestFirst.stream().map(old -> new Earlier(old.id, true)).toList());
    }

    private record Earlier(int id, boolean intact) {}
}
