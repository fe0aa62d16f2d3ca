package dev.tidepool.anchor;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** The durations of the lean rounds. No answer depends on them. */
final class AnchorTimes {
    /** A wave begins with no warning, and its first votes take several times as long as the calm ones before it. */
    static final long LEAST_PATIENCE_NS = 15 * MS;

    /** Members that have been silent this long are left to the proposer, which can have its messages ferried. */
    static final long SILENCE_NS = 250 * MS;

    /** As the proposer, a round counts no older answer, since the member's disk may have been restored since. */
    static final long LONGEST_ROUND_NS = SECOND;

    /** How often a member that is passed over for its silence is asked whether it is back. */
    static final long PROBE_EVERY_NS = 250 * MS;

    /** Decisions are handed out this often, so that those of many cells share a datagram and a wake-up. */
    static final long TELL_EVERY_NS = 20 * MS;

    /** Longer than a storm. Failovers that go on for longer are a steady load. */
    static final long LONGEST_HOLD_NS = 12 * SECOND;

    /** Callers hear of a member that has left this node's questions unanswered for so long. A collection takes less. */
    static final long LATE_FOR_CALLERS_NS = 100 * MS;

    /** Less than a caller waits for its leader, so a node that was heard this lately has outlived the request. */
    static final long AT_WORK_NS = 30 * MS;

    /** The same on a busy node. On full cores a living member can be stalled for longer, and callers must not all leave it. */
    static final long LATE_UNDER_LOAD_NS = 400 * MS;

    private AnchorTimes() {}
}
