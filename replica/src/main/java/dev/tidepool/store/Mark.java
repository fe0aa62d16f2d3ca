package dev.tidepool.store;

import org.jspecify.annotations.Nullable;

/**
 * How far one node's log has got, kept outside its data folder in memory that outlives the process but not the boot.
 * It is what tells the node's own disk from an older copy.
 */
public interface Mark {
    /** The last level that was set during this boot, if any. */
    @Nullable
    Level read();

    /** Atomic, even if the process is killed meanwhile. */
    void set(Level level);

    /**
     * What a mark holds.
     *
     * @param predecessor the incarnation that the log may still name, because the start that drew {@code incarnation}
     *     has yet to save it; otherwise equal to {@code incarnation}
     * @param exposed a log that lacks this point has lost changes that others were shown
     */
    record Level(int incarnation, int predecessor, LogPoint synced, LogPoint exposed) {}
}
