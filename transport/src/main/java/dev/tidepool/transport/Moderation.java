package dev.tidepool.transport;

import dev.tidepool.env.Scheduler;
import java.util.function.LongSupplier;

/**
 * Tells a loop when to nap between turns, and not be woken by each packet. A wake-up costs both ends more than the packet
 * does, and a turn of several packets shares its cache misses and its sync. So a busy node on a crowded machine naps for
 * as long as it would have waited for a core anyway. See journal/spaced-turns.md.
 */
final class Moderation {
    private static final long WINDOW_NS = 10 * Scheduler.MS;

    /** From 8,000 packets a second, a millisecond's nap follows each turn. Queues would otherwise add more. */
    private static final int THICK_PER_WINDOW = 80;

    private static final long THICK_NAP_NS = Scheduler.MS;

    /** From 500 requests a second, a nap gathers several. A fleet's node gets 1,300 in a rack's largest wave. */
    private static final int BUSY_PER_WINDOW = 5;

    /** Waking an idle core takes time too. So a wait for a core counts only beyond one part in this many of the time. */
    private static final int USUAL_WAIT_ONE_IN = 20;

    private static final long MAX_SPACING_NS = 4 * Scheduler.MS;

    /** Naps shorten the waits that called for them, and must outlast that. This much is forgotten in 160 ms. */
    private static final long MAX_EXCESS_NS = 2 * MAX_SPACING_NS;

    private final LongSupplier waitedForCoreNs;
    private long windowStartNs;
    private int packets;
    private int requests;
    private boolean wasThick;
    private boolean wasBusy;
    private long waitedNs;
    private long waitedAtNs;

    /** How much longer than usual the loop has lately waited for a core. */
    private long excessNs;

    /** The supplier tells how long the loop has waited for a core since it began. */
    Moderation(LongSupplier waitedForCoreNs) {
        this.waitedForCoreNs = waitedForCoreNs;
    }

    void heard(int morePackets, int requestsAmongThem) {
        packets += morePackets;
        requests += requestsAmongThem;
    }

    /** How long to nap after a turn that took so long, or 0. */
    long napNs(long turnNs, long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            endWindow(nowNs);
        }
        long spacingNs = wasBusy || requests >= BUSY_PER_WINDOW ? Math.min(excessNs, MAX_SPACING_NS) : 0;
        return Math.max(spacingNs - turnNs, wasThick || packets >= THICK_PER_WINDOW ? THICK_NAP_NS : 0);
    }

    private void endWindow(long nowNs) {
        long ageNs = nowNs - windowStartNs;
        wasThick = packets * WINDOW_NS >= THICK_PER_WINDOW * ageNs;
        wasBusy = requests * WINDOW_NS >= BUSY_PER_WINDOW * ageNs;
        if (requests > 0) {
            weighWait(nowNs);
        }
        windowStartNs = nowNs;
        packets = 0;
        requests = 0;
    }

    private void weighWait(long nowNs) {
        long totalNs = waitedForCoreNs.getAsLong();
        excessNs += totalNs - waitedNs - (nowNs - waitedAtNs) / USUAL_WAIT_ONE_IN;
        excessNs = Math.max(0, Math.min(excessNs, MAX_EXCESS_NS));
        waitedNs = totalNs;
        waitedAtNs = nowNs;
    }
}
