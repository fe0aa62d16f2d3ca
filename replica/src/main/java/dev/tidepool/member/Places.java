package dev.tidepool.member;

import dev.tidepool.store.Store;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * A list of rows' {@linkplain Store#placeOf places}, at four bytes each. A place that two rows share is in it twice.
 * Places are spread evenly, so their top bits choose a part. A part is in no order, which makes an addition cheapest.
 */
final class Places {
    /** On average, before each part is halved. A removal reads half of them. */
    private static final int MOST_IN_A_PART = 128;

    private static final int[] EMPTY = {0};

    /** Each holds its count, and then its entries. */
    private int[][] parts = {EMPTY};

    private int size;

    int size() {
        return size;
    }

    void add(int place) {
        int index = partOf(place);
        int[] part = parts[index];
        if (part[0] + 1 == part.length) {
            part = parts[index] = Arrays.copyOf(part, withRoom(part[0]));
        }
        part[++part[0]] = place;
        if (++size > (long) MOST_IN_A_PART * parts.length) {
            halveParts();
        }
    }

    /** Removes one entry for the place, if there is any. */
    void remove(int place) {
        int index = partOf(place);
        int[] part = parts[index];
        for (int at = part[0]; at > 0; at--) {
            if (part[at] == place) {
                part[at] = part[part[0]--];
                size--;
                parts[index] = withRoom(part[0]) < part.length / 2 ? Arrays.copyOf(part, withRoom(part[0])) : part;
                return;
            }
        }
    }

    /** From one place up to another, which is left out. */
    void forEachIn(int from, long to, IntConsumer action) {
        for (int index = partOf(from); index <= partOf((int) (to - 1)); index++) {
            int[] part = parts[index];
            for (int at = 1; at <= part[0]; at++) {
                if (part[at] >= from && part[at] < to) {
                    action.accept(part[at]);
                }
            }
        }
    }

    private int partOf(int place) {
        return (int) ((long) place * parts.length / Store.PLACES);
    }

    private static int withRoom(int count) {
        return 4 + count + count / 4;
    }

    private void halveParts() {
        int[][] whole = parts;
        parts = new int[2 * whole.length][];
        for (int index = 0; index < whole.length; index++) {
            int[] part = whole[index];
            int upper = 0;
            for (int at = 1; at <= part[0]; at++) {
                upper += partOf(part[at]) & 1;
            }
            parts[2 * index] = upper == part[0] ? EMPTY : new int[1 + part[0] - upper];
            parts[2 * index + 1] = upper == 0 ? EMPTY : new int[1 + upper];
            for (int at = 1; at <= part[0]; at++) {
                int[] half = parts[partOf(part[at])];
                half[++half[0]] = part[at];
            }
        }
    }
}
