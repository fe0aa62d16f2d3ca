package dev.tidepool.supervisor;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads out the fences of pairs that no host has asked for. When a peer dies, a volume whose guest waits would
 * otherwise queue behind hundreds at the driver and the disk. The supervisor's thread owns it.
 */
final class Takeovers {
    /** That is 80 a second, which is far more than get their second copies. */
    private static final int PER_TICK = 4;

    private final Map<String, Runnable> waiting = new LinkedHashMap<>();
    private int begun;

    void add(String volume, Runnable fence) {
        waiting.put(volume, fence);
        if (begun < PER_TICK) {
            hurry(volume);
        }
    }

    void hurry(String volume) {
        Runnable fence = waiting.remove(volume);
        if (fence != null) {
            begun++;
            fence.run();
        }
    }

    void tick() {
        begun = 0;
        List<String> due = waiting.keySet().stream().limit(PER_TICK).toList();
        due.forEach(this::hurry);
    }
}
