package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a node remembers of its callers: each one's key, and the highest counters heard from it. Rows of 112 bytes form
 * a ring in order of arrival, so a stranger costs a look at a small index and a write next to the last one. Forgetting
 * a caller costs one key derivation and its protection from replays, which no answer depends on.
 *
 * <p>A caller is a session together with its claims. Whoever borrows another's session id thus gets a row of its own,
 * and a key that one credential has left here opens nothing under another, or under none. A row has no room for a
 * prefix, so the key of a credential that has one is neither kept nor looked for.
 *
 * <p>A caller counts its packets to all nodes together, so any one node sees large gaps, and a bitmap of recent
 * counters would take mild reordering for a replay. A row therefore lists the highest counters themselves.
 */
final class SessionTable {
    /** A packet that was overtaken by more than this many of its session is taken for a replay. */
    static final int WINDOW = 14;

    private static final int ROW_BITS = 17;

    /** After this many more callers, one is forgotten. */
    static final int MAX_ROWS = 1 << ROW_BITS;

    /** The ring grows by pages, so that no row is ever copied. */
    private static final int PAGE_ROWS = 256;

    /** A session is within this many places of its home in the index. If all are taken, the first gives way. */
    private static final int NEIGHBOURS = 32;

    // An entry of the index is one of these two, or else some bits of a session and then the number of its row.
    private static final int NEVER_USED = 0;
    private static final int VACATED = 1;
    private static final int NOWHERE = -1;
    /** No ring has it, so such a key is derived anew. */
    private static final int NO_ORIGIN = -1;

    private static final int SESSION = 0;
    private static final int KEY_HIGH = 1;
    private static final int KEY_LOW = 2;

    private static final int KEY_ORIGIN = 3;
    private static final int NEWEST = 4;

    /** The caller's claims, or 0 and {@link Claims#NO_TERMS} for the cluster key. */
    private static final int HOLDER = 5;

    private static final int TERMS = 6;

    /** How far each earlier counter is behind the newest, ascending, two to a long. */
    private static final int GAPS = 7;

    private static final int ROW = GAPS + WINDOW / 2;

    /** An unused place in the window, or a counter too far behind to tell. */
    private static final int FAR = Integer.MAX_VALUE;

    private final long[][] pages = new long[MAX_ROWS / PAGE_ROWS][];
    private int[] index = new int[2 * PAGE_ROWS];
    private long callers;

    /** Keeps the compiler from dropping the reads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    // Where the row is that was last selected.
    private long[] page = new long[0];
    private int row;

    @Nullable
    SessionKey keyOf(long session, @Nullable Claims claims) {
        return isBound(claims) || placeOf(session, holderOf(claims), termsOf(claims)) == NOWHERE
                ? null
                : new SessionKey(page[row + KEY_HIGH], page[row + KEY_LOW], (int) page[row + KEY_ORIGIN]);
    }

    /** Brings what {@link #keyOf} will read into the processor's cache. In loops this short, the waits for memory overlap. */
    void prefetch(long[] sessions, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += index[(int) sessions[i] & (index.length - 1)];
        }
        for (int i = 0; i < count; i++) {
            int entry = index[(int) sessions[i] & (index.length - 1)];
            if ((entry & -MAX_ROWS) == tagOf(sessions[i])) {
                select(entry & (MAX_ROWS - 1));
                sum += page[row] + page[row + ROW / 2] + page[row + ROW - 1];
            }
        }
        prefetched += sum;
    }

    /** Records an authentic packet, and returns whether it is new. */
    boolean admit(long session, @Nullable Claims claims, SessionKey key, long counter) {
        if (placeOf(session, holderOf(claims), termsOf(claims)) == NOWHERE) {
            link(session, takeRow());
            page[row + SESSION] = session;
            page[row + HOLDER] = holderOf(claims);
            page[row + TERMS] = termsOf(claims);
            page[row + NEWEST] = counter;
            Arrays.fill(page, row + GAPS, row + ROW, ((long) FAR << 32) | FAR);
        } else if (!slide(counter)) {
            return false;
        }
        page[row + KEY_HIGH] = key.high();
        page[row + KEY_LOW] = key.low();
        page[row + KEY_ORIGIN] = isBound(claims) ? NO_ORIGIN : key.origin();
        return true;
    }

    /** Whether the packet that was just refused is older than all that are remembered, and so no mere duplicate. */
    boolean isBehindWindow(long counter) {
        return counter - page[row + NEWEST] < -gap(WINDOW - 1);
    }

    private boolean slide(long counter) {
        long ahead = counter - page[row + NEWEST];
        if (ahead > 0) {
            long step = Math.min(ahead, FAR);
            long carried = 0;
            for (int at = row + GAPS; at < row + ROW; at++) {
                long pair = page[at];
                page[at] = Math.min(step + carried, FAR) | (Math.min(step + (int) pair, FAR) << Integer.SIZE);
                carried = pair >>> Integer.SIZE;
            }
            page[row + NEWEST] = counter;
            return true;
        }
        if (ahead == 0 || ahead <= -gap(WINDOW - 1)) {
            return false;
        }
        int place = 0;
        while (gap(place) < -ahead) {
            place++;
        }
        if (gap(place) == -ahead) {
            return false;
        }
        for (int i = WINDOW - 1; i > place; i--) {
            setGap(i, gap(i - 1));
        }
        setGap(place, (int) -ahead);
        return true;
    }

    private int gap(int place) {
        return (int) (page[row + GAPS + place / 2] >>> (place % 2 * Integer.SIZE));
    }

    private void setGap(int place, int gap) {
        page[row + GAPS + place / 2] ^= (long) (gap(place) ^ gap) << (place % 2 * Integer.SIZE);
    }

    /** The caller's place in the index. If it has one, its row is selected. Session ids are random, and need no hash. */
    private int placeOf(long session, long holder, long terms) {
        for (int i = 0; i < NEIGHBOURS; i++) {
            int place = ((int) session + i) & (index.length - 1);
            int entry = index[place];
            if (entry == NEVER_USED) {
                break;
            }
            if ((entry & -MAX_ROWS) == tagOf(session)) {
                select(entry & (MAX_ROWS - 1));
                if (page[row + SESSION] == session && page[row + HOLDER] == holder && page[row + TERMS] == terms) {
                    return place;
                }
            }
        }
        return NOWHERE;
    }

    private void link(long session, int number) {
        int i = 0;
        while (i < NEIGHBOURS && index[((int) session + i) & (index.length - 1)] < NEVER_USED) {
            i++;
        }
        index[((int) session + i % NEIGHBOURS) & (index.length - 1)] = tagOf(session) | number;
    }

    /** Negative, unlike an entry that has no row. */
    private static int tagOf(long session) {
        return ((int) (session >>> Integer.SIZE) | Integer.MIN_VALUE) & -MAX_ROWS;
    }

    /** Selects the ring's next row, and returns its number. */
    private int takeRow() {
        int number = (int) (callers & (MAX_ROWS - 1));
        if (callers++ >= MAX_ROWS) {
            select(number);
            int place = placeOf(page[row + SESSION], page[row + HOLDER], page[row + TERMS]);
            if (place != NOWHERE) {
                index[place] = VACATED;
            }
        } else if (number % PAGE_ROWS == 0) {
            pages[number / PAGE_ROWS] = new long[PAGE_ROWS * ROW];
            if (2 * number == index.length) {
                growIndex(number);
            }
        }
        select(number);
        return number;
    }

    private void growIndex(int rows) {
        index = new int[2 * index.length];
        for (int number = 0; number < rows; number++) {
            select(number);
            link(page[row + SESSION], number);
        }
    }

    private void select(int number) {
        page = pages[number / PAGE_ROWS];
        row = number % PAGE_ROWS * ROW;
    }

    private static boolean isBound(@Nullable Claims claims) {
        return claims != null && claims.isBound();
    }

    private static long holderOf(@Nullable Claims claims) {
        return claims == null ? 0 : claims.holder();
    }

    private static long termsOf(@Nullable Claims claims) {
        return claims == null ? Claims.NO_TERMS : claims.terms();
    }
}
