package dev.tidepool.health;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.AnswerTimes;
import java.util.HashMap;
import java.util.Map;

/**
 * How long an observer waits for each node's heartbeat. A node that has rebooted, or has lately answered late, gets
 * longer: taking it for silent would only make more work for it, and for all others.
 */
final class Patience {

    private static final int ANSWER_TIMES = 8;

    private final Scheduler scheduler;
    private final AnswerTimes times;
    private final Map<Integer, Wait> byNode = new HashMap<>();
    private final Wait overall = new Wait();

    /** Once every ping runs out, only {@code times} still learns how long answers take. */
    Patience(Scheduler scheduler, AnswerTimes times) {
        this.times = times;
        this.scheduler = scheduler;
    }

    long forNode(int node) {
        return waitFor(node).ns();
    }

    /** The inquiry pings the node too, and so makes up the rest of the wait. */
    long beforeInquiry(int node) {
        return Math.max(times.patienceNs(Timeouts.SILENT_NS), forNode(node) - Timeouts.SILENT_NS);
    }

    /** Going by the answers of all subjects together. */
    long forAny() {
        return overall.ns();
    }

    /** It runs cold code on a full machine, and is about to ask all its partners. */
    void rebooted(int node) {
        waitFor(node).raiseTo(HealthTimes.PATIENCE_AFTER_REBOOT_NS);
    }

    void answered(int node, long tookNs) {
        waitFor(node).answered(tookNs);
        overall.answered(tookNs);
    }

    private Wait waitFor(int node) {
        return byNode.computeIfAbsent(node, first -> new Wait());
    }

    private final class Wait {
        private long raisedToNs;
        private long raisedAtNs;

        long ns() {
            double leftNs =
                    raisedToNs * Math.pow(0.5, (scheduler.nowNs() - raisedAtNs) / HealthTimes.PATIENCE_HALF_LIFE_NS);
            return Math.max(times.patienceNs(Timeouts.SILENT_NS), (long) leftNs);
        }

        /** One answer at most doubles it, since that may only have been lost a few times. */
        void answered(long tookNs) {
            raiseTo(Math.min(ANSWER_TIMES * tookNs, 2 * ns()));
        }

        void raiseTo(long wantedNs) {
            if (wantedNs > ns()) {
                raisedToNs = Math.min(wantedNs, HealthTimes.LONGEST_PATIENCE_NS);
                raisedAtNs = scheduler.nowNs();
            }
        }
    }
}
