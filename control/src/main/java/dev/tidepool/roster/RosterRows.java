package dev.tidepool.roster;

import dev.tidepool.env.Alarm;
import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Ledger;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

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

    /** There from a reboot to the end of the next {@link BarCheck}. It has a run from before, which a vouch would prove. */
    private static final long REBOOTED_ROW = WHOLE_ROW + 4;

    /** A burst of changes rewrites each bucket once. What a crash loses is pulled again. */
    private static final long SAVE_DELAY_NS = 200 * Scheduler.MS;

    /** The settings of 3,000 nodes fill buckets of 10 KB, and a zone that boots changes each of them for half a minute. */
    private static final int SAVED_BYTES_PER_DELAY = 16 * 1024;

    private static final int MOST_DELAYS = 20;

    final Ledger ledger = new Ledger(Kind.GROUPS);
    private final Store store;
    private final Scheduler scheduler;
    private final BitSet unsaved = new BitSet();
    private boolean whole;
    private boolean current;
    private boolean known;
    private boolean behind;
    private byte @Nullable [] rebootedAfter;
    private boolean standingVouch;

    /** Of settings, by the last save. */
    private int savedBytes;

    private final Alarm nextSave = new Alarm(this::save);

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
        rebootedAfter = store.get(Table.ROSTER, REBOOTED_ROW);
        if (known && !current && rebootedAfter == null) {
            rebootedAfter = since != null ? since : new byte[Integer.BYTES];
            store.put(Table.ROSTER, REBOOTED_ROW, rebootedAfter);
        }
        if (since != null && !current) {
            store.remove(Table.ROSTER, CURRENT_ROW); // A later vouch would make it valid again.
        }
        ledger.onChange(entry -> {
            unsaved.set(entry.bucket());
            nextSave.after(scheduler, SAVE_DELAY_NS * Math.min(1 + savedBytes / SAVED_BYTES_PER_DELAY, MOST_DELAYS));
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

    boolean uncheckedSinceReboot() {
        return rebootedAfter != null;
    }

    /** Whether the copy is sure to have each bar that it once saved. */
    boolean forgotNothing() {
        return rebootedAfter == null
                || standingVouch
                || store.standing(new WireReader(rebootedAfter).int32()).isProven();
    }

    void followStandingVouch(boolean given) {
        standingVouch = given;
    }

    void markBehind() {
        behind = true;
        if (store.get(Table.ROSTER, BEHIND_ROW) == null) {
            store.put(Table.ROSTER, BEHIND_ROW, new byte[] {1});
        }
    }

    void markChecked(boolean stillBehind) {
        behind = stillBehind;
        rebootedAfter = null;
        if (!stillBehind) {
            save();
        }
    }

    void markCurrent() {
        current = true;
        save();
    }

    /** Puts all changes into the store, or returns false if it has a fault, and then keeps trying. */
    boolean save() {
        if (store.fault() != null) {
            nextSave.after(scheduler, SAVE_DELAY_NS);
            return false;
        }
        unsaved.stream().forEach(bucket -> store.put(Table.ROSTER, bucket, ledger.packed(bucket)));
        savedBytes = unsaved.stream()
                .filter(Kind.SETTING::has)
                .map(bucket -> ledger.packed(bucket).length)
                .sum();
        unsaved.clear();
        if (!behind && store.get(Table.ROSTER, BEHIND_ROW) != null) {
            store.remove(Table.ROSTER, BEHIND_ROW);
        }
        if (rebootedAfter == null && store.get(Table.ROSTER, REBOOTED_ROW) != null) {
            store.remove(Table.ROSTER, REBOOTED_ROW);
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
}
