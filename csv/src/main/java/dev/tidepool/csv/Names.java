package dev.tidepool.csv;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Numbers distinct names from 0, in some 12 to 20 bytes each beyond their text. Many threads may read it once built. */
final class Names {
    static final int ABSENT = -1;

    private byte[] text = new byte[256];
    private int[] starts = new int[16];
    /** Open addressing, at most half full. A slot holds an index plus one, or 0 when free. */
    private int[] slots = new int[32];

    private int size;

    int size() {
        return size;
    }

    String get(int index) {
        Objects.checkIndex(index, size);
        return new String(text, starts[index], starts[index + 1] - starts[index], StandardCharsets.UTF_8);
    }

    int indexOf(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return slots[slotOf(bytes, 0, bytes.length)] - 1;
    }

    /** Gives the name the next index, or returns false if it has one. */
    boolean add(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        int slot = slotOf(bytes, 0, bytes.length);
        if (slots[slot] != 0) {
            return false;
        }
        int end = Math.addExact(starts[size], bytes.length);
        if (end > text.length) {
            text = Arrays.copyOf(text, Math.addExact(end, end / 2));
        }
        if (size + 2 > starts.length) {
            starts = Arrays.copyOf(starts, size + size / 2);
        }
        System.arraycopy(bytes, 0, text, starts[size], bytes.length);
        starts[++size] = end;
        slots[slot] = size;
        if (size > slots.length / 2) {
            slots = new int[slots.length * 2];
            for (int i = 0; i < size; i++) {
                slots[slotOf(text, starts[i], starts[i + 1])] = i + 1;
            }
        }
        return true;
    }

    /** The slot that holds the name, or the free one where it belongs. */
    private int slotOf(byte[] name, int from, int to) {
        long hash = 0;
        for (int i = from; i < to; i++) {
            hash = (hash + name[i]) * 0x9E3779B97F4A7C15L;
        }
        int mask = slots.length - 1;
        int slot = (int) (hash >>> 33) & mask;
        while (slots[slot] != 0 && !Arrays.equals(text, starts[slots[slot] - 1], starts[slots[slot]], name, from, to)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
