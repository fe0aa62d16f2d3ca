package dev.tidepool.feed;

import dev.tidepool.env.LongMap;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What saves one reader work from page to page. It is used again only by a reader that has received the last page. */
final class ReaderMemory {

    /** In both generations, at the worst. */
    static final int BYTES_PER_CELL = 96;

    final Set<Integer> silent = new TreeSet<>();

    /** Whether the last step read all that the answering nodes had. */
    boolean caughtUp = true;

    /** The last check that was begun of which nodes the reader can do without. */
    @Nullable
    Cover cover;

    private final int mostCells;
    private LongMap<Long> shown = new LongMap<>();
    private LongMap<Long> shownBefore = new LongMap<>();

    ReaderMemory(int mostCells) {
        this.mostCells = mostCells;
    }

    /** One change has up to eleven notes, which come over many pages. */
    boolean hasShown(long cell, long slot) {
        Long last = shown.get(cell);
        last = last != null ? last : shownBefore.get(cell);
        return last != null && last >= slot;
    }

    void showed(long cell, long slot) {
        if (shown.size() >= mostCells) {
            shownBefore = shown;
            shown = new LongMap<>();
        }
        shown.put(cell, slot);
    }
}
