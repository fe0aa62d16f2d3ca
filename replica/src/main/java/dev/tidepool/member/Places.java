package dev.tidepool.member;

import dev.tidepool.store.Store;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * A sorted list of rows' {@linkplain Store#placeOf places}, at four bytes each. A place that two rows share is in it
 * twice. Places are spread evenly, so their top bits choose a part, and a change moves only that part's entries.
 */
final class Places {
    /** On average, before each part is halved. Moving so many entries costs less than a cache miss. */
    private static final int MOST_IN_A_PART = 256;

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
        int count = part[0];
        if (count + 1 == part.length) {
            part = parts[index] = Arrays.copyOf(part, withRoom(count));
        }
        // A start meets the rows in nearly this order.
        int at = count == 0 || part[count] <= place ? count + 1 : firstAtOrAfter(part, place);
        System.arraycopy(part, at, part, at + 1, count + 1 - at);
        part[at] = place;
        part[0]++;
        if (++size > (long) MOST_IN_A_PART * parts.length) {
            halveParts();
        }
    }

    /** Removes one entry for the place, if there is any. */
    void remove(int place) {
        int index = partOf(place);
        int[] part = parts[index];
        int at = firstAtOrAfter(part, place);
        if (at <= part[0] && part[at] == place) {
            System.arraycopy(part, at + 1, part, at, part[0] - at);
            size--;
            if (withRoom(--part[0]) < part.length / 2) {
                parts[index] = Arrays.copyOf(part, withRoom(part[0]));
            }
        }
    }

    /** In order, from one place up to another, which is left out. */
    void forEachIn(int from, long to, IntConsumer action) {
        for (int index = partOf(from); index <= partOf((int) (to - 1)); index++) {
            int[] part = parts[index];
            for (int at = firstAtOrAfter(part, from); at <= part[0] && part[at] < to; at++) {
                action.accept(part[at]);
            }
        }
    }

    private int partOf(int place) {
        return (int) ((long) place * parts.length / Store.PLACES);
    }

    private static int withRoom(int count) {
        return 4 + count + count / 8;
    }

    private static int firstAtOrAfter(int[] part, int place) {
        int at = Arrays.binarySearch(part, 1, part[0] + 1, place);
        while (at > 1 && part[at - 1] == place) {
            at--;
        }
        return at < 0 ? -at - 1 : at;
    }

    private void halveParts() {
        int[][] halves = new int[2 * parts.length][];
        for (int index = 0; index < parts.length; index++) {
            int[] part = parts[index];
            int middle = firstAtOrAfter(part, (int) ((2L * index + 1) * Store.PLACES / halves.length));
            halves[2 * index] = partWith(part, 1, middle);
            halves[2 * index + 1] = partWith(part, middle, part[0] + 1);
        }
        parts = halves;
    }

    private static int[] partWith(int[] whole, int from, int to) {
        int[] part = from == to ? EMPTY : Arrays.copyOfRange(whole, from - 1, to);
        if (from < to) {
            part[0] = to - from;
        }
        return part;
    }
}
