package dev.tidepool.anchor;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** The durations of the lean rounds. No answer depends on them. */
final class AnchorTimes {
    /** A wave begins with no warning, and its first votes take several times as long as the calm ones before it. */
    static final long LEAST_PATIENCE_NS = 15 * MS;

    /** A node of a fleet leads too few rounds in a wave to learn how slow they are, and each spare slows the others. */
    static final long LEAST_PATIENCE_IN_WAVE_NS = 40 * MS;

    /** Members that answer, and have not voted by then, are left to two phases. Those cost several times as much. */
    static final long LONGEST_ROUND_NS = 4 * SECOND;

    /** How often a member that is passed over for its silence is asked whether it is back. */
    static final long PROBE_EVERY_NS = 250 * MS;

    /** Decisions are handed out this often, so that those of many cells share a datagram and a wake-up. */
    static final long TELL_EVERY_NS = 20 * MS;

    /** Longer than a storm. Failovers that go on for longer are a steady load. */
    static final long LONGEST_HOLD_NS = 12 * SECOND;

    private AnchorTimes() {}
}
