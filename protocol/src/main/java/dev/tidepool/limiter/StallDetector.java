package dev.tidepool.limiter;

import dev.tidepool.rpc.RpcTimes;
import org.jspecify.annotations.Nullable;

/**
 * Tells a driver of a queue before any reply has. When thousands of drivers flood at once, a node needs most of a second
 * to answer each of them once, and all that they send meanwhile only makes that longer. It watches one round at a time.
 */
final class StallDetector {

    /** Its leader's, a member's and its leader's again, and as one may have grown. */
    private static final int QUEUES_IN_A_ROUND = 4;

    private ClientLimiter.@Nullable Round watched;
    private long sinceNs;
    private long usualNs;

    void began(ClientLimiter.Round round, long nowNs) {
        if (watched == null) {
            watched = round;
            sinceNs = nowNs;
        }
    }

    /** How long the round was watched for, or 0 if it was not the one. */
    @SuppressWarnings("ReferenceEquality") // The very same round.
    long ended(ClientLimiter.Round round, boolean crowded, long nowNs) {
        if (round != watched) {
            return 0;
        }
        watched = null;
        usualNs = crowded || nowNs - sinceNs > LimiterTimes.MAX_USUAL_ROUND_NS ? 0 : nowNs - sinceNs;
        return nowNs - sinceNs;
    }

    /** Whether the watched round is overdue, even for the queue that was reported, and holds up work for this leader. */
    boolean covers(@Nullable Integer leader, long reportedNs, long nowNs) {
        // On top of what the last watched round took, so that a long way is not mistaken for a queue.
        return watched != null
                && nowNs - sinceNs >= RpcTimes.NOTICEABLE_QUEUE_NS + usualNs + QUEUES_IN_A_ROUND * reportedNs
                && watched.holdsUp(leader);
    }
}
