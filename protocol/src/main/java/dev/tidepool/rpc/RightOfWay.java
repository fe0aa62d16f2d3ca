package dev.tidepool.rpc;

import dev.tidepool.env.Scheduler;
import java.util.Arrays;

/**
 * Whether a node is leaving its cores to a refill. Linux shares them alike among all threads that want one, so a wiped node
 * gets more only if the others want less. See journal/wipes-in-a-row.md.
 */
@SuppressWarnings("EnumOrdinal") // Only within one object.
public final class RightOfWay {

    private final Scheduler scheduler;
    private final long[] untilNs = new long[Over.values().length];

    /** What a refill goes ahead of. Each includes those before it. */
    public enum Over {
        REPAIR,
        /** Ordinary requests are served in batches, and the loop naps. */
        QUICK_ANSWERS,
        /** Callers are told of that wait, and so hold most ordinary requests back. */
        ORDINARY_REQUESTS
    }

    public RightOfWay(Scheduler scheduler) {
        this.scheduler = scheduler;
        Arrays.fill(untilNs, scheduler.nowNs());
    }

    public void give(Over what) {
        Arrays.fill(untilNs, 0, what.ordinal() + 1, scheduler.nowNs() + RpcTimes.RIGHT_OF_WAY_NS);
        if (what == Over.ORDINARY_REQUESTS) {
            untilNs[what.ordinal()] -= RpcTimes.RIGHT_OF_WAY_NS / 2; // Callers remember it for a while themselves.
        }
    }

    public boolean isGiven(Over what) {
        return untilNs[what.ordinal()] - scheduler.nowNs() > 0;
    }

    /** How much of an ordinary request's wait is not reported, since its caller would take it for overload. */
    long unreportedNs() {
        return isGiven(Over.QUICK_ANSWERS) && !isGiven(Over.ORDINARY_REQUESTS) ? 2 * RpcTimes.GIVE_WAY_NS : 0;
    }
}
