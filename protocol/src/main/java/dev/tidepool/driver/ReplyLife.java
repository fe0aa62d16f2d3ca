package dev.tidepool.driver;

import dev.tidepool.env.Scheduler;

/** How long the replies of one phase count. Every proposer asks it before it takes a {@link Tally}. */
public final class ReplyLife {
    /** Less than it takes to restore a member's disk and start its node, after which what it said may no longer hold. */
    public static final long FIRST_NS = Scheduler.SECOND;

    private static final long LONGEST_NS = 8 * Scheduler.SECOND;

    private long lifeNs = FIRST_NS;

    /**
     * Forgets the replies that are too old, and returns their positions as bits: those members must be asked again. The
     * limit doubles each time that it bites, so that members with very slow disks still make a quorum.
     */
    public int dropOld(MemberReply[] members, long nowNs) {
        int dropped = 0;
        for (int i = 0; i < members.length; i++) {
            if (members[i].reply != null && nowNs - members[i].heardNs > lifeNs) {
                members[i].reply = null;
                dropped |= 1 << i;
            }
        }
        if (dropped != 0) {
            lifeNs = Math.min(2 * lifeNs, LONGEST_NS);
        }
        return dropped;
    }
}
