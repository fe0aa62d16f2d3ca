package dev.tidepool.store;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A row's new value in terms of its old one: new bytes, and then a stretch of the old value, again and again. A catalog
 * shard has up to 272 KiB, and a move changes 50 bytes of it. See journal/ten-times-the-data.md.
 */
final class Patch {
    /** A smaller row is logged whole. */
    private static final int LEAST_ROW_BYTES = 1_024;
    /** So many equal bytes show where the two values are in step again. */
    private static final int MATCH_BYTES = 16;

    private Patch() {}

    /** Null unless it saves half of the bytes. */
    static byte @Nullable [] between(byte[] old, byte[] now) {
        if (Math.min(old.length, now.length) < LEAST_ROW_BYTES) {
            return null;
        }
        var out = new WireWriter();
        int from = 0;
        int at = 0;
        while (at < now.length && out.size() < now.length / 2) {
            int match = -1;
            for (int ahead = MATCH_BYTES; match < 0 && from + ahead + MATCH_BYTES <= old.length; ahead *= 2) {
                match = find(old, from + ahead, now, at, 4 * ahead);
                from += match < 0 ? 0 : ahead;
            }
            int same = match < 0 ? 0 : Arrays.mismatch(old, from, old.length, now, match, now.length);
            same = same < 0 ? old.length - from : same;
            int fresh = (match < 0 ? now.length : match) - at;
            out.varint(fresh).raw(now, at, fresh).varint(from).varint(same);
            from += same;
            at += fresh + same;
        }
        return out.size() < now.length / 2 ? out.toArray() : null;
    }

    private static int find(byte[] old, int from, byte[] now, int start, int within) {
        for (int at = start; at <= Math.min(start + within, now.length - MATCH_BYTES); at++) {
            if (now[at] == old[from] && Arrays.equals(old, from, from + MATCH_BYTES, now, at, at + MATCH_BYTES)) {
                return at;
            }
        }
        return -1;
    }

    static byte[] apply(byte[] patch, byte[] old) {
        var out = new WireWriter(old.length + patch.length);
        for (var in = new WireReader(patch); in.hasMore(); ) {
            int fresh = in.count();
            out.raw(patch, in.skip(fresh), fresh);
            int from = in.upTo(old.length);
            out.raw(old, from, in.upTo(old.length - from));
        }
        return out.toArray();
    }
}
