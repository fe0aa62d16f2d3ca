package dev.tidepool.index;

import dev.tidepool.topology.Names;
import java.util.stream.LongStream;

/** A hash table from names to cell ids, at 12 bytes a slot. It keeps no names, so whoever asks must check what it finds. */
final class CellsByName {
    private static final int FREE = 0;
    private static final long REMOVED = 0;
    private static final int LEAST_SLOTS = 16;

    private int[] hashes = new int[LEAST_SLOTS];
    private long[] cells = new long[LEAST_SLOTS];
    private int taken;
    private int size;

    int size() {
        return size;
    }

    long[] candidates(String name) {
        int hash = hashOf(name);
        LongStream.Builder found = LongStream.builder();
        for (int slot = home(hash); hashes[slot] != FREE; slot = next(slot)) {
            if (hashes[slot] == hash && cells[slot] != REMOVED) {
                found.add(cells[slot]);
            }
        }
        return found.build().toArray();
    }

    void add(int hash, long cell) {
        if (taken >= hashes.length / 4 * 3) {
            rebuild();
        }
        put(hash, cell);
    }

    void remove(String name, long cell) {
        int slot = find(hashOf(name), cell);
        if (hashes[slot] != FREE) {
            cells[slot] = REMOVED;
            size--;
        }
    }

    private void put(int hash, long cell) {
        int slot = find(hash, cell);
        if (hashes[slot] == FREE) {
            hashes[slot] = hash;
            cells[slot] = cell;
            taken++;
            size++;
        }
    }

    /** The cell's slot, or the free one where it belongs. */
    private int find(int hash, long cell) {
        int slot = home(hash);
        while (hashes[slot] != FREE && cells[slot] != cell) {
            slot = next(slot);
        }
        return slot;
    }

    private void rebuild() {
        int[] oldHashes = hashes;
        long[] oldCells = cells;
        hashes = new int[Math.max(LEAST_SLOTS, 2 * size)];
        cells = new long[hashes.length];
        taken = 0;
        size = 0;
        for (int slot = 0; slot < oldCells.length; slot++) {
            if (oldCells[slot] != REMOVED) {
                put(oldHashes[slot], oldCells[slot]);
            }
        }
    }

    private int home(int hash) {
        return (hash >>> 1) % hashes.length;
    }

    private int next(int slot) {
        return slot + 1 == hashes.length ? 0 : slot + 1;
    }

    /** It is stored, so it never changes. */
    static int hashOf(String name) {
        return (int) Names.hash(name) | 1;
    }
}
