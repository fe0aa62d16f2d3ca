package dev.tidepool.rpc;

import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import java.util.random.RandomGenerator;

/** When to send again a request that got no answer. */
public final class Pacing {
    /** Work that can wait starts from a longer pause, or a flood is sent twice before any node has reported it. */
    public static final int UNHURRIED_DOUBLINGS = 2;

    /** A request of several datagrams takes a while to serve, and is dear to repeat. */
    public static final int BULK_BYTES = 2_000;

    /** Well above a slow sync, so that a busy node is not sent everything twice. */
    public static final long FIRST_NS = 40 * Scheduler.MS;

    /** Bounds the time that is lost after a cut heals. */
    public static final long LONGEST_NS = 400 * Scheduler.MS;

    /** Near a deadline, tries come no closer together than this. */
    private static final long LAST_CHANCE_NS = 100 * Scheduler.MS;

    private Pacing() {}

    /** Keeps a quarter of the time that a caller has left for another try, so that no back-off or estimate outlasts a call. */
    public static long leavingAChanceNs(long pauseNs, long leftNs) {
        return Math.min(pauseNs, Math.max(LAST_CHANCE_NS, leftNs - leftNs / 4));
    }

    /** A node that hints at no wait would otherwise be asked again at every round trip. */
    public static long afterHintNs(long retryAfterNs) {
        return Math.max(FIRST_NS, retryAfterNs);
    }

    /** The jittered pause after a request has been sent {@code sends} times. */
    public static long pauseNs(int sends, RandomGenerator random) {
        long pause = RetryPauses.doubledNs(FIRST_NS, sends - 1, LONGEST_NS);
        return pause + random.nextLong(pause / 2);
    }
}
