package dev.tidepool.env;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A map by {@code long} for the path of a request. In a wave each object that a look-up passes is a cache miss, and a
 * {@code HashMap} has a node and a boxed key for each entry. Callers from outside must not choose the keys.
 */
public final class LongMap<V> {
    private static final int LEAST_SLOTS = 4;

    private long[] keys = new long[LEAST_SLOTS];
    private @Nullable Object[] values = new Object[LEAST_SLOTS];
    private int size;

    public boolean isEmpty() {
        return size == 0;
    }

    public int size() {
        return size;
    }

    public @Nullable V get(long key) {
        return size == 0 ? null : valueAt(slotOf(key));
    }

    /** A copy, in no order. */
    public List<V> values() {
        var all = new ArrayList<V>(size);
        for (int slot = 0; slot < values.length; slot++) {
            V value = valueAt(slot);
            if (value != null) {
                all.add(value);
            }
        }
        return all;
    }

    public void put(long key, V value) {
        int slot = slotOf(key);
        size += values[slot] == null ? 1 : 0;
        keys[slot] = key;
        values[slot] = value;
        if (2 * size > keys.length) {
            grow();
        }
    }

    public @Nullable V remove(long key) {
        if (size == 0) {
            return null;
        }
        int gap = slotOf(key);
        V removed = valueAt(gap);
        if (removed == null) {
            return null;
        }
        // Entries that had passed over the slot move back, so that a search can end at the first empty one.
        int mask = keys.length - 1;
        for (int slot = (gap + 1) & mask; values[slot] != null; slot = (slot + 1) & mask) {
            if (((slot - homeOf(keys[slot])) & mask) >= ((slot - gap) & mask)) {
                keys[gap] = keys[slot];
                values[gap] = values[slot];
                gap = slot;
            }
        }
        values[gap] = null;
        size--;
        return removed;
    }

    /** The key's slot, or else the empty one where it belongs. */
    private int slotOf(long key) {
        int slot = homeOf(key);
        while (values[slot] != null && keys[slot] != key) {
            slot = (slot + 1) & (keys.length - 1);
        }
        return slot;
    }

    private int homeOf(long key) {
        return (int) ((key * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (keys.length - 1);
    }

    @SuppressWarnings("unchecked") // Only put stores anything.
    private @Nullable V valueAt(int slot) {
        return (V) values[slot];
    }

    private void grow() {
        long[] oldKeys = keys;
        @Nullable Object[] oldValues = values;
        keys = new long[2 * oldKeys.length];
        values = new Object[keys.length];
        for (int old = 0; old < oldKeys.length; old++) {
            if (oldValues[old] != null) {
                int slot = slotOf(oldKeys[old]);
                keys[slot] = oldKeys[old];
                values[slot] = oldValues[old];
            }
        }
    }
}
