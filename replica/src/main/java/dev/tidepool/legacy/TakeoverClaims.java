package dev.tidepool.legacy;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Whose claims made this node vote for its latest takeovers. It is in memory, since losing one costs only an answer. */
final class TakeoverClaims {
    /** About 1 MiB. */
    private static final int MAX_COUNT = 16_384;

    // A ring. Every takeover adds to it and few are asked about, so it has no index.
    private long[] cells = new long[1];
    private @Nullable Entry[] entries = new Entry[1];
    private int next;

    private record Entry(long epoch, TakeoverClaim claim) {}

    void add(long cell, long epoch, TakeoverClaim claim) {
        if (next == cells.length) {
            cells = Arrays.copyOf(cells, 2 * next);
            entries = Arrays.copyOf(entries, 2 * next);
        }
        cells[next] = cell;
        entries[next] = new Entry(epoch, claim);
        next = (next + 1) % MAX_COUNT;
    }

    TakeoverClaim find(TakeoverClaim.Question question) {
        for (int age = 1; age <= cells.length; age++) {
            int at = (next - age) & (cells.length - 1);
            Entry entry = cells[at] == question.cell() ? entries[at] : null;
            if (entry != null && entry.epoch() == question.epoch()) {
                return entry.claim();
            }
        }
        return TakeoverClaim.UNKNOWN;
    }
}
