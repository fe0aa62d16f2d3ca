package dev.tidepool.rpc;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;

/** How long answers have lately taken. It follows about the median, which lost packets and a few slow nodes do not move. */
public final class AnswerTimes {
    public static final long LEAST_OVERDUE_NS = 200 * Scheduler.MS;

    /** An answer is overdue after so many times the usual wait. */
    private static final int MARGIN = 3;

    private long overdueNs = LEAST_OVERDUE_NS;

    public void add(long tookNs) {
        overdueNs += MARGIN * tookNs > overdueNs ? overdueNs / 4 : -overdueNs / 4;
        overdueNs = Math.max(LEAST_OVERDUE_NS, Math.min(overdueNs, Timeouts.SLOW_NS));
    }

    public long overdueNs() {
        return overdueNs;
    }

    /** The usual wait, if even that is longer than a prompt answer may take. Otherwise 0. */
    public long lateByNs() {
        return overdueNs / MARGIN > LEAST_OVERDUE_NS ? overdueNs / MARGIN : 0;
    }

    /** How long to wait, given what would do while answers are prompt. A fixed time would fail every try on slow cores. */
    public long patienceNs(long ifPromptNs) {
        return ifPromptNs + 2 * (overdueNs - LEAST_OVERDUE_NS);
    }
}
