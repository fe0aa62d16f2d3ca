package dev.tidepool.inspect;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Quorum;
import java.util.Collections;
import java.util.List;

/** Whether a cell can commit, and if not, what it would take. */
public enum Prognosis {
    COMMITS,
    /** Enough members answer, but too many of them have rebooted. A vouch would free it. */
    NEEDS_VOUCH,
    /** Too few members answer, and absent ones could make up for that. */
    NEEDS_NODES,
    /** Fewer than four seats are left anywhere. */
    NEEDS_RECOVERY;

    static Prognosis of(List<Presence> members) {
        int suspects = Collections.frequency(members, Presence.SUSPECT);
        int unwitnessed = Collections.frequency(members, Presence.UNWITNESSED);
        int answers = Collections.frequency(members, Presence.VOTING) + suspects + unwitnessed;
        if (Quorum.reached(answers, suspects, unwitnessed)) {
            return COMMITS;
        }
        answers += Collections.frequency(members, Presence.WITHHELD);
        if (answers >= Seat.MAJORITY) {
            return NEEDS_VOUCH;
        }
        return answers + Collections.frequency(members, Presence.ABSENT) >= Seat.MAJORITY
                ? NEEDS_NODES
                : NEEDS_RECOVERY;
    }

    /** How many more members, whichever they are, a cell that commits can lose. */
    static int slack(List<Presence> members) {
        int unwitnessed = Math.max(0, Collections.frequency(members, Presence.UNWITNESSED) - 1);
        return Math.max(0, Collections.frequency(members, Presence.VOTING) + unwitnessed - Seat.MAJORITY);
    }
}
