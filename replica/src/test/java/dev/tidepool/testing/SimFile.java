package dev.tidepool.testing;

import java.util.Arrays;
import java.util.BitSet;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A file as the kernel shows it and as the disk holds it. A sector reaches the disk whole or not at all. */
final class SimFile {
    static final int SECTOR_BYTES = 512;

    byte[] cached = new byte[0];
    byte[] saved = new byte[0];
    boolean nameSaved;

    /** Sectors whose sync failed. The kernel shows them, but takes them for clean. */
    final BitSet abandoned = new BitSet();

    static SimFile holding(byte[] bytes) {
        var file = new SimFile();
        file.cached = bytes.clone();
        file.saved = bytes.clone();
        file.nameSaved = true;
        return file;
    }

    /** Returns the sectors that it touched. */
    BitSet write(int offset, byte[] bytes, int length) {
        cached = grown(cached, offset + length);
        System.arraycopy(bytes, 0, cached, offset, length);
        var sectors = new BitSet();
        sectors.set(offset / SECTOR_BYTES, (offset + length + SECTOR_BYTES - 1) / SECTOR_BYTES);
        abandoned.andNot(sectors);
        return sectors;
    }

    /** Notes the sectors as they are now, and returns what saves them. */
    Runnable beginSaving(BitSet sectors) {
        var copies = new TreeMap<Integer, byte[]>();
        sectors.stream()
                .map(sector -> sector * SECTOR_BYTES)
                .filter(from -> from < cached.length)
                .forEach(from -> copies.put(
                        from, Arrays.copyOfRange(cached, from, Math.min(cached.length, from + SECTOR_BYTES))));
        return () -> copies.descendingMap().forEach((from, bytes) -> {
            saved = grown(saved, from + bytes.length);
            System.arraycopy(bytes, 0, saved, from, bytes.length);
        });
    }

    /** Each unsynced sector survives by chance, whatever the order of the writes. */
    void losePower(RandomGenerator random, double survival) {
        var lucky = new BitSet();
        for (int sector = 0; sector * SECTOR_BYTES < cached.length; sector++) {
            lucky.set(sector, !abandoned.get(sector) && random.nextDouble() < survival);
        }
        beginSaving(lucky).run();
        cached = saved.clone();
        abandoned.clear();
        nameSaved = true;
    }

    /** Forgets what failed syncs left in memory. */
    void evictAbandoned() {
        abandoned.stream().forEach(sector -> {
            for (int at = sector * SECTOR_BYTES; at < Math.min(cached.length, (sector + 1) * SECTOR_BYTES); at++) {
                cached[at] = at < saved.length ? saved[at] : 0;
            }
        });
        abandoned.clear();
    }

    private static byte[] grown(byte[] bytes, int length) {
        return length > bytes.length ? Arrays.copyOf(bytes, length) : bytes;
    }
}
