package dev.tidepool.store;

import dev.tidepool.consensus.Standing;
import org.jspecify.annotations.Nullable;

/** A node's tables. Reads see a change at once. Nobody changes an array after putting or getting it. */
public interface Store extends Trust {
    long PLACES = 1L << 31;

    byte @Nullable [] get(Table table, long key);

    /** A hint that these rows are about to be read. */
    default void prefetch(Table table, long[] keys, int count) {}

    void put(Table table, long key, byte[] value);

    /** As {@link #put}, but it may log only what differs. No release before protocol level 7 can read such a log. */
    default void amend(Table table, long key, byte[] value) {
        put(table, key, value);
    }

    void remove(Table table, long key);

    int size(Table table);

    /** About how much heap all rows take. It costs no more than reading a field. */
    long heapBytes();

    /**
     * Visits about {@code count} rows, and returns the cursor to go on from, or 0 at the end. A pass from 0 to 0 sees
     * every row that existed throughout, perhaps twice, however the table changed between calls. The visitor must not
     * change the table.
     */
    long scan(Table table, long cursor, int count, Visitor visitor);

    /** Where a row lies, or would, from 0 up to {@link #PLACES}. Rows are spread evenly, and keep their places in this run. */
    int placeOf(Table table, long key);

    /** Visits once each row from one place up to another, which is left out. The visitor must not change the table. */
    void visit(Table table, int fromPlace, long toPlace, Visitor visitor);

    /**
     * Notes in the mark that the changes so far have been shown to others. If they are lost before their sync, the next
     * start knows, and no longer calls the seats {@link Standing#CURRENT}. It takes no system call.
     */
    void expose();

    /** Names all changes so far, for {@link #isDurable}. */
    long position();

    boolean isDurable(long position);

    /** Runs the task once all changes so far are synced and the mark covers them; at once if they already are. */
    void whenDurable(Runnable task);

    /** How long the oldest task of {@link #whenDurable} has waited, or 0 if none waits. */
    long syncLagNs();

    /**
     * About how long a new change would wait because more is logged than the disk has written. A disk whose syncs are
     * merely slow has no backlog, since holding work back would not make them quicker.
     */
    default long backlogNs() {
        return 0;
    }

    /** Why no change can be saved just now, such as a full disk, or null. Callers refuse work meanwhile. */
    @Nullable
    String fault();

    /** Whether a start found a sign that the log lacks something that the node had synced. */
    default boolean mayBeOld() {
        return false;
    }

    /** Whether it found proof of that too. */
    default boolean hasLostSyncs() {
        return false;
    }

    /** The changes so far record what {@link #mayBeOld} says, so later starts need not repeat it. */
    default void doubtIsSaved() {}

    /** Sees rows. */
    interface Visitor {
        void visit(long key, byte[] value);
    }
}
