package dev.tidepool.limiter;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.RpcTimes;
import java.util.random.RandomGenerator;

/**
 * Tells a flood from a burst, and books a time for the retry of each round that is refused. A burst is served for as long
 * as its callers wait, however large it is. Only a line that new rounds keep from shrinking loses any.
 */
final class Backlog {
    /** A flood asks for this many times what it is served. */
    private static final int FLOOD_FACTOR = 2;

    /** Retries are booked this many turns apart. At half of a flood's pace, batches are small and the nodes still full. */
    private static final int TURNS_PER_RETRY = 3;

    /** A line that takes under this part of its callers' time is a queue, however long it stands. */
    private static final int PART_OF_TIMEOUT = 3;

    private static final int FEW = 2;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private long sinceNs;
    private long untilNs;
    private long joined;
    private long served;
    private long joinedAtLook;
    private long servedAtLook;
    private long lookedNs;
    private boolean stands;
    private boolean flood;
    private long bookedUntilNs;

    Backlog(Scheduler scheduler, RandomGenerator random) {
        this.scheduler = scheduler;
        this.random = random;
        sinceNs = bookedUntilNs = scheduler.nowNs();
        // The usual timeout: an operation that runs out this soon after a backlog may have been part of it.
        untilNs = sinceNs - Timeouts.PATIENT_NS;
    }

    /** A line that a round or two have kept alive is no older for that. */
    void joined(int held) {
        prolong(!flood && held <= FEW);
        joined++;
    }

    void served() {
        served++;
    }

    private void prolong(boolean beginsAnew) {
        if (beginsAnew || untilNs - scheduler.nowNs() <= 0) {
            sinceNs = lookedNs = scheduler.nowNs();
            joined = served = joinedAtLook = servedAtLook = 0;
            flood = stands = false;
        }
        untilNs = scheduler.nowNs() + LimiterTimes.FLOOD_GAP_NS;
    }

    void review(int held, long timeoutNs) {
        prolong(false);
        long nowNs = scheduler.nowNs();
        if (nowNs - lookedNs >= LimiterTimes.TREND_OVER_NS) {
            long lately = joined - joinedAtLook;
            // One more may be a bystander's, in a second in which the nodes stalled.
            stands = nowNs - sinceNs >= LimiterTimes.SHORT_BURST_NS && lately > served - servedAtLook + 1;
            boolean isTailingOff = 3 * lately * (nowNs - sinceNs) < 2 * joined * (nowNs - lookedNs);
            flood |= stands
                    && !isTailingOff
                    && joined >= FLOOD_FACTOR * served
                    && held * turnNs() > timeoutNs / PART_OF_TIMEOUT;
            joinedAtLook = joined;
            servedAtLook = served;
            lookedNs = nowNs;
        }
    }

    /** Whether the line has lasted for seconds, and still grows. */
    boolean stands() {
        return stands;
    }

    /** It stays so until the line has gone. */
    boolean isFlood() {
        return flood;
    }

    /** How long the line has taken to serve a round. */
    private long turnNs() {
        return untilNs - scheduler.nowNs() > 0 ? (scheduler.nowNs() - sinceNs) / (served + 1) : 0;
    }

    /** Whether work of this age may have been part of a backlog. */
    boolean wasRecent(long ageNs) {
        return RpcTimes.explains(untilNs - LimiterTimes.FLOOD_GAP_NS - sinceNs, ageNs)
                && scheduler.nowNs() - untilNs < Math.min(ageNs, Timeouts.PATIENT_NS - LimiterTimes.FLOOD_GAP_NS);
    }

    long leastHintNs() {
        return LimiterTimes.LEAST_HINT_NS + random.nextLong(LimiterTimes.LEAST_HINT_NS);
    }

    /** Retries that all came back within a second or two would keep a flood going. Each is booked, as they may not share a round. */
    long bookRetryNs(int operations) {
        long startNs = Math.max(LimiterTimes.LEAST_HINT_NS, bookedUntilNs - scheduler.nowNs());
        // Further ahead nothing is booked, and hints are spread over as long again.
        if (startNs >= Timeouts.PATIENT_NS) {
            return Timeouts.PATIENT_NS + random.nextLong(Timeouts.PATIENT_NS);
        }
        // Short of a flood, a line that stands still may only be cut off, which says nothing of the nodes' pace.
        long lengthNs = flood ? Math.min(TURNS_PER_RETRY * turnNs() * operations, Timeouts.PATIENT_NS) : 0;
        bookedUntilNs = scheduler.nowNs() + startNs + lengthNs;
        return startNs + random.nextLong(Math.max(LimiterTimes.LEAST_HINT_NS, lengthNs));
    }
}
