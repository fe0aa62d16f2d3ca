package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a node remembers of its callers: each one's key, and the highest counters heard from it. It is one flat array
 * of 112-byte rows that grows with use, to 14 MiB at most. Forgetting a caller costs one key derivation and its
 * protection from replays, which no answer depends on.
 *
 * <p>A caller is a session together with its claims. Whoever borrows another's session id thus gets a row of its own,
 * and a key that one credential has left here opens nothing under another, or under none.
 *
 * <p>A caller counts its packets to all nodes together, so any one node sees large gaps, and a bitmap of recent
 * counters would take mild reordering for a replay. A row therefore lists the highest counters themselves.
 */
final class SessionTable {
    /** A packet that was overtaken by more than this many of its session is taken for a replay. */
    static final int WINDOW = 14;

    /** Twice the 65,536 callers to hold, so that a full neighbourhood is rare. */
    static final int MAX_ROWS = 1 << 17;

    /** A session lives within this many rows of its home. If all are taken, the longest silent one gives way. */
    private static final int NEIGHBOURS = 32;

    private static final int SESSION = 0;
    private static final int KEY_HIGH = 1;
    private static final int KEY_LOW = 2;

    /** When it was last heard, in the high half, and its key's origin in the low. 0 in a free row. */
    private static final int USE = 3;

    private static final int NEWEST = 4;

    /** The caller's claims, or 0 and {@link Claims#NO_TERMS} for the cluster key. */
    private static final int HOLDER = 5;

    private static final int TERMS = 6;

    /** How far each earlier counter is behind the newest, ascending, two to a long. */
    private static final int GAPS = 7;

    private static final int ROW = GAPS + WINDOW / 2;

    /** An unused place in the window, or a counter too far behind to tell. */
    private static final int FAR = Integer.MAX_VALUE;

    private long[] table = new long[256 * ROW];
    private int size;
    private int clock;

    @Nullable
    SessionKey keyOf(long session, @Nullable Claims claims) {
        int row = rowFor(session, claims);
        return holds(row, session, claims)
                ? new SessionKey(table[row + KEY_HIGH], table[row + KEY_LOW], (int) table[row + USE])
                : null;
    }

    /** Records an authentic packet, and returns whether it is new. */
    boolean admit(long session, @Nullable Claims claims, SessionKey key, long counter) {
        if (2 * size >= rows() && rows() < MAX_ROWS) {
            grow();
        }
        int row = rowFor(session, claims);
        if (!holds(row, session, claims)) {
            size += table[row + USE] == 0 ? 1 : 0;
            table[row + SESSION] = session;
            table[row + HOLDER] = holderOf(claims);
            table[row + TERMS] = termsOf(claims);
            table[row + NEWEST] = counter;
            Arrays.fill(table, row + GAPS, row + ROW, ((long) FAR << 32) | FAR);
        } else if (!slide(row, counter)) {
            return false;
        }
        table[row + KEY_HIGH] = key.high();
        table[row + KEY_LOW] = key.low();
        table[row + USE] = ((long) ++clock << 32) | Integer.toUnsignedLong(key.origin());
        return true;
    }

    /** Whether a packet that was not admitted is older than all that are remembered, and so no mere duplicate. */
    boolean isBehindWindow(long session, @Nullable Claims claims, long counter) {
        int row = rowFor(session, claims);
        return counter - table[row + NEWEST] < -gap(row, WINDOW - 1);
    }

    private boolean slide(int row, long counter) {
        long ahead = counter - table[row + NEWEST];
        if (ahead > 0) {
            long step = Math.min(ahead, FAR);
            for (int i = WINDOW - 1; i >= 0; i--) {
                setGap(row, i, (int) Math.min(step + (i == 0 ? 0 : gap(row, i - 1)), FAR));
            }
            table[row + NEWEST] = counter;
            return true;
        }
        if (ahead == 0 || ahead <= -gap(row, WINDOW - 1)) {
            return false;
        }
        int place = 0;
        while (gap(row, place) < -ahead) {
            place++;
        }
        if (gap(row, place) == -ahead) {
            return false;
        }
        for (int i = WINDOW - 1; i > place; i--) {
            setGap(row, i, gap(row, i - 1));
        }
        setGap(row, place, (int) -ahead);
        return true;
    }

    private int gap(int row, int place) {
        return (int) (table[row + GAPS + place / 2] >>> (place % 2 * Integer.SIZE));
    }

    private void setGap(int row, int place, int gap) {
        table[row + GAPS + place / 2] ^= (long) (gap(row, place) ^ gap) << (place % 2 * Integer.SIZE);
    }

    /** The session's row, or the one that it would take. Session ids are random, so they need no hashing. */
    private int rowFor(long session, @Nullable Claims claims) {
        int mask = rows() - 1;
        int quietest = ((int) session & mask) * ROW;
        for (int i = 0; i < NEIGHBOURS; i++) {
            int row = (((int) session + i) & mask) * ROW;
            if (table[row + USE] == 0 || holds(row, session, claims)) {
                return row;
            }
            if (silence(row) > silence(quietest)) {
                quietest = row;
            }
        }
        return quietest;
    }

    private long silence(int row) {
        return Integer.toUnsignedLong(clock - (int) (table[row + USE] >>> 32));
    }

    private boolean holds(int row, long session, @Nullable Claims claims) {
        return table[row + USE] != 0
                && table[row + SESSION] == session
                && table[row + HOLDER] == holderOf(claims)
                && table[row + TERMS] == termsOf(claims);
    }

    private static long holderOf(@Nullable Claims claims) {
        return claims == null ? 0 : claims.holder();
    }

    private static long termsOf(@Nullable Claims claims) {
        return claims == null ? Claims.NO_TERMS : claims.terms();
    }

    private int rows() {
        return table.length / ROW;
    }

    private void grow() {
        long[] old = table;
        table = new long[2 * old.length];
        for (int row = 0; row < old.length; row += ROW) {
            if (old[row + USE] != 0) {
                Claims claims =
                        old[row + TERMS] == Claims.NO_TERMS ? null : new Claims(old[row + HOLDER], old[row + TERMS]);
                System.arraycopy(old, row, table, rowFor(old[row + SESSION], claims), ROW);
            }
        }
    }
}
