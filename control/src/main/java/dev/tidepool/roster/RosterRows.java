package dev.tidepool.roster;

import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.BitSet;

/** Keeps a node's ledger in its store, a row for each bucket. */
final class RosterRows {
    /** Written after all buckets, so a disk that has this row has a whole roster. */
    private static final long WHOLE_ROW = 1L << 20;

    /** The store's incarnation in which the copy became {@linkplain Freshness current}. Also written after the buckets. */
    private static final long CURRENT_ROW = WHOLE_ROW + 1;

    /** There while the node has yet to finish its {@link Introduction}. Removed after the buckets are written. */
    private static final long STRANGER_ROW = WHOLE_ROW + 2;

    /** There while a {@link BarCheck} is due. Written before the state that calls for it, and removed after the buckets. */
    private static final long BEHIND_ROW = WHOLE_ROW + 3;
    /** A burst of changes rewrites each bucket once. What a crash loses is pulled again. */
    private static final long SAVE_DELAY_NS = 200 * Scheduler.MS;

    final Ledger ledger = new Ledger(Kind.GROUPS);
    private final Store store;
    private final Scheduler scheduler;
    private final BitSet unsaved = new BitSet();
    private boolean whole;
    private boolean current;
    private boolean known;
    private boolean behind;
    private boolean saveDue;

    RosterRows(Store store, Scheduler scheduler) {
        this.store = store;
        this.scheduler = scheduler;
        for (int bucket = 0; bucket < RosterMethods.TOPIC.buckets(); bucket++) {
            byte[] packed = store.get(Table.ROSTER, bucket);
            if (packed != null) {
                ledger.restore(bucket, packed);
            }
        }
        whole = store.get(Table.ROSTER, WHOLE_ROW) != null;
        known = whole && store.get(Table.ROSTER, STRANGER_ROW) == null;
        behind = store.get(Table.ROSTER, BEHIND_ROW) != null;
        byte[] since = store.get(Table.ROSTER, CURRENT_ROW);
        current = since != null && store.standing(new WireReader(since).int32()).isProven();
        if (since != null && !current) {
            store.remove(Table.ROSTER, CURRENT_ROW); // A later vouch would make it valid again.
        }
        ledger.onChange(entry -> {
            unsaved.set(entry.bucket());
            saveSoon();
        });
    }

    boolean whole() {
        return whole;
    }

    void markWhole(boolean isKnown) {
        known = isKnown;
        whole = true;
        save();
    }

    /** Whether the copy has been current in this run, or in an earlier one of which the mark proves nothing lost. */
    boolean hasBeenCurrent() {
        return current;
    }

    boolean known() {
        return known;
    }

    void markKnown() {
        known = true;
        save();
    }

    boolean behind() {
        return behind;
    }

    void markBehind() {
        behind = true;
        if (store.get(Table.ROSTER, BEHIND_ROW) == null) {
            store.put(Table.ROSTER, BEHIND_ROW, new byte[] {1});
        }
    }

    void markCaughtUp() {
        behind = false;
        save();
    }

    void markCurrent() {
        current = true;
        save();
    }

    /** Puts all changes into the store, or returns false if it has a fault, and then keeps trying. */
    boolean save() {
        if (store.fault() != null) {
            saveSoon();
            return false;
        }
        unsaved.stream().forEach(bucket -> store.put(Table.ROSTER, bucket, ledger.packed(bucket)));
        unsaved.clear();
        if (!behind && store.get(Table.ROSTER, BEHIND_ROW) != null) {
            store.remove(Table.ROSTER, BEHIND_ROW);
        }
        boolean stranger = store.get(Table.ROSTER, STRANGER_ROW) != null;
        if (known && stranger) {
            store.remove(Table.ROSTER, STRANGER_ROW);
        } else if (whole && !known && !stranger) {
            store.put(Table.ROSTER, STRANGER_ROW, new byte[] {1});
        }
        if (whole && store.get(Table.ROSTER, WHOLE_ROW) == null) {
            store.put(Table.ROSTER, WHOLE_ROW, new byte[] {1});
        }
        if (current && store.get(Table.ROSTER, CURRENT_ROW) == null) {
            store.put(
                    Table.ROSTER,
                    CURRENT_ROW,
                    new WireWriter().int32(store.incarnation()).toArray());
        }
        return true;
    }

    private void saveSoon() {
        if (!saveDue) {
            saveDue = true;
            scheduler.after(SAVE_DELAY_NS, () -> {
                saveDue = false;
                save();
            });
        }
    }
}
