package dev.tidepool.rpc;

/** A set of random numbers other than 0, with no object for each. Open addressing with linear probing. */
final class Fingerprints {
    private static final int LEAST_BITS = 10;

    private long[] slots = new long[1 << LEAST_BITS];
    private int bits = LEAST_BITS;
    private int size;

    boolean contains(long number) {
        return size > 0 && slots[find(number)] != 0;
    }

    void add(long number) {
        int slot = find(number);
        size += slots[slot] == 0 && number != 0 ? 1 : 0;
        slots[slot] = number;
        if (size > slots.length / 2) {
            long[] old = slots;
            slots = new long[1 << ++bits];
            for (long each : old) {
                slots[find(each)] = each;
            }
        }
    }

    /** Shifts later numbers back, so that none is parted from its home by a free slot. */
    void remove(long number) {
        int gap = size == 0 ? 0 : find(number);
        if (slots[gap] == 0) {
            return;
        }
        int mask = slots.length - 1;
        for (int next = (gap + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
            if (((next - home(slots[next])) & mask) >= ((next - gap) & mask)) {
                slots[gap] = slots[next];
                gap = next;
            }
        }
        slots[gap] = 0;
        size--;
    }

    private int find(long number) {
        int slot = home(number);
        while (slots[slot] != 0 && slots[slot] != number) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private int home(long number) {
        return (int) ((number * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - bits));
    }
}
