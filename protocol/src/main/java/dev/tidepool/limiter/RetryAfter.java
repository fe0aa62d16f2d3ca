package dev.tidepool.limiter;

import dev.tidepool.env.Timeouts;
import java.util.random.RandomGenerator;

/**
 * Tells a flood from a burst, and books a time for the retry of each round that is refused. Retries that all came back
 * within a second or two would keep a flood going long after its cause had ended.
 */
final class RetryAfter {

    /** A round for each of a server's volumes is no flood unless more join. Many servers ask together, and the pace quickens as they finish. */
    private static final int ONE_SERVER = 128;

    /** Retries are booked this many turns apart, so they take half of what the nodes have been serving. */
    private static final int TURNS_PER_RETRY = 2;

    private final RandomGenerator random;
    private long sinceNs;
    private long untilNs;
    private long served;
    private boolean flood;
    private boolean shrinking;
    private int heldAtLook;
    private long lookedNs;
    private long bookedUntilNs;

    RetryAfter(long nowNs, RandomGenerator random) {
        this.random = random;
        sinceNs = bookedUntilNs = nowNs;
        // The usual timeout: an operation that runs out this soon after a backlog may have been part of it.
        untilNs = nowNs - Timeouts.PATIENT_NS;
    }

    /** {@code queueNs} is what the nodes report. */
    void backlogged(int held, long queueNs, long nowNs) {
        if (untilNs - nowNs <= 0) {
            sinceNs = lookedNs = nowNs;
            served = 0;
            flood = false;
        }
        untilNs = nowNs + LimiterTimes.FLOOD_GAP_NS;
        if (nowNs - lookedNs >= LimiterTimes.TREND_OVER_NS || nowNs == sinceNs) {
            // In a crowd's flood each caller is only a few rounds behind, and the nodes' queues are the sign.
            boolean crowd = queueNs >= LimiterTimes.CROWD_QUEUE_NS;
            flood |= nowNs - sinceNs >= LimiterTimes.SHORT_BURST_NS
                    && (held - (crowd ? 1 : ClientLimiter.FEW)) * turnNs(nowNs) > LimiterTimes.LONGEST_QUEUE_NS
                    && !clearsInTime(held, crowd, nowNs);
            shrinking = nowNs != sinceNs && held < heldAtLook;
            heldAtLook = held;
            lookedNs = nowNs;
        }
    }

    /** How long the backlog has taken to serve a round. */
    private long turnNs(long nowNs) {
        return untilNs - nowNs > 0 ? (nowNs - sinceNs) / (served + 1) : 0;
    }

    private boolean clearsInTime(int held, boolean crowd, long nowNs) {
        double clearedPerNs = (double) (heldAtLook - held) / (nowNs - lookedNs);
        return (held <= ONE_SERVER && !crowd)
                ? clearedPerNs >= 0
                : clearedPerNs > 0 && held / clearedPerNs < LimiterTimes.LONGEST_BURST_NS - (nowNs - sinceNs);
    }

    /** Whether work of this age may have been part of a backlog. */
    boolean wasRecent(long ageNs, long nowNs) {
        return nowNs - untilNs < Math.min(ageNs, Timeouts.PATIENT_NS - LimiterTimes.FLOOD_GAP_NS);
    }

    void served() {
        served++;
    }

    boolean refuses(long heldSinceNs, long nowNs) {
        return untilNs - nowNs > 0 && flood && nowNs - heldSinceNs >= LimiterTimes.MAX_HOLD_NS;
    }

    /** Whether a round that newer ones now pass has no turn to wait for, as the backlog lasts and does not shrink. */
    boolean stands(long heldSinceNs, long nowNs) {
        boolean current = untilNs - nowNs > 0;
        long ageNs = Math.max(nowNs - heldSinceNs, current ? nowNs - sinceNs : 0);
        return ageNs >= LimiterTimes.SHORT_BURST_NS && !(current && shrinking);
    }

    long leastHintNs() {
        return LimiterTimes.LEAST_HINT_NS + random.nextLong(LimiterTimes.LEAST_HINT_NS);
    }

    /** How long until these operations have their turns. Each is booked, as their retries may not share a round. */
    long bookRetryNs(int operations, long nowNs) {
        long startNs = Math.max(LimiterTimes.LEAST_HINT_NS, bookedUntilNs - nowNs);
        // Further ahead nothing is booked, and hints are spread over as long again.
        if (startNs >= Timeouts.PATIENT_NS) {
            return Timeouts.PATIENT_NS + random.nextLong(Timeouts.PATIENT_NS);
        }
        // Short of a flood, a line that stands still may only be cut off, which says nothing of the nodes' pace.
        long lengthNs = flood ? Math.min(TURNS_PER_RETRY * turnNs(nowNs) * operations, Timeouts.PATIENT_NS) : 0;
        bookedUntilNs = nowNs + startNs + lengthNs;
        return startNs + random.nextLong(Math.max(LimiterTimes.LEAST_HINT_NS, lengthNs));
    }
}
