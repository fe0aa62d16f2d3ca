package dev.tidepool.transport;

import dev.tidepool.transport.system.ThreadPriorities;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;

/**
 * Runs a loop ahead of its neighbours while a wave leaves it no rest. A wave ends when the busiest loops do, and Linux would
 * have them share a core evenly with threads that have time to spare. See journal/slow-promotes.md. Loop thread only.
 */
final class Precedence {
    private final IntSupplier nice;
    private final IntConsumer setNice;
    private long restedNs;
    private long behindNs;
    private boolean isAhead;
    private int usualNice;

    /** Both are of the loop's thread. */
    Precedence(IntSupplier nice, IntConsumer setNice) {
        this.nice = nice;
        this.setNice = setNice;
    }

    void rested(long nowNs) {
        restedNs = nowNs;
    }

    /** Called after each turn. It has no effect where the process may raise no priority. */
    void review(long nowNs, boolean isInWave) {
        boolean isBehind = isInWave && nowNs - restedNs > TransportTimes.WAVE_NAP_NS;
        behindNs = isBehind ? nowNs : behindNs;
        if (isBehind && !isAhead) {
            isAhead = true;
            usualNice = nice.getAsInt();
            change(ThreadPriorities.AHEAD);
        } else if (isAhead && nowNs - behindNs > TransportTimes.PRECEDENCE_NS) {
            isAhead = false;
            change(usualNice);
        }
    }

    /** Whoever has raised the thread already, as at a start, also lowers it again. */
    private void change(int to) {
        if (usualNice >= 0) {
            setNice.accept(to);
        }
    }
}
