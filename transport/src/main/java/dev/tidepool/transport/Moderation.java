package dev.tidepool.transport;

import dev.tidepool.env.Scheduler;
import java.util.function.BooleanSupplier;

/**
 * Tells a loop when packets come so thickly that it should nap between turns, and not be woken by each. A wake-up
 * costs both ends more than the packet does, and a turn of several packets shares its cache misses and its log write.
 */
final class Moderation {
    /** A packet waits this long at worst, and only at a rate at which queues would otherwise add more. */
    static final long NAP_NS = Scheduler.MS;

    private static final long WINDOW_NS = 10 * Scheduler.MS;

    /** 8,000 a second, which is above what a rack's storm brings to a node. */
    private static final int THICK_PER_WINDOW = 80;

    /** About what a thread waits for a core on a full machine anyway. */
    private static final long SPARING_NAP_NS = 8 * NAP_NS;

    BooleanSupplier sparesCore = () -> false;

    private long windowStartNs;
    private int heardInWindow;
    private boolean wasThick;

    void heardPackets(int count) {
        heardInWindow += count;
    }

    /** 0 if the loop is to wake for the next packet. */
    long napNs(long nowNs) {
        return sparesCore.getAsBoolean() ? SPARING_NAP_NS : isThick(nowNs) ? NAP_NS : 0;
    }

    boolean isThick(long nowNs) {
        long ageNs = nowNs - windowStartNs;
        if (ageNs >= WINDOW_NS) {
            wasThick = heardInWindow * WINDOW_NS >= THICK_PER_WINDOW * ageNs;
            windowStartNs = nowNs;
            heardInWindow = 0;
        }
        return wasThick || heardInWindow >= THICK_PER_WINDOW;
    }
}
