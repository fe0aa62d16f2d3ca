package dev.tidepool.transport;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** When the loop sends and naps, and when the transport turns to another address. */
public final class TransportTimes {
    /** In a long turn, how long a message may wait for others to share its packet. */
    static final long LINGER_NS = 500_000;

    /** With cores to spare a packet waits this long at worst, and only at a rate at which queues would add more. */
    static final long NAP_NS = MS;

    /** A promote meets five such naps in a row. On full cores they save more time in work than they add. */
    static final long WAVE_NAP_NS = 8 * NAP_NS;

    /** A loop that was behind in a wave keeps its precedence for this long, or its first rest would cost it its core. */
    static final long PRECEDENCE_NS = 20 * MS;

    /** About what a thread waits for a core on a full machine anyway. */
    static final long LONGEST_NAP_NS = 8 * NAP_NS;

    /** About one time slice of another thread. */
    static final long TOLERATED_LATENESS_NS = 3 * NAP_NS;

    /** The rate of packets is measured over this time. */
    static final long RATE_WINDOW_NS = 10 * MS;

    /** How long the address in use may be silent, or lag behind another, and stay in use. */
    static final long ADDRESS_PATIENCE_NS = 100 * MS;

    /** Doubles with each echo that is lost, since those for a dead neighbour stay in the send buffer. */
    static final long LEAST_ECHO_GAP_NS = 25 * MS;

    static final long LONGEST_ECHO_GAP_NS = 800 * MS;

    /** A node that has answered nothing for this long is tried from another port, and then again as often. */
    static final long PORT_PATIENCE_NS = 400 * MS;

    /** How long one port is tried. It is well above a round trip between zones, and leaves a promote time for several. */
    static final long PORT_TRIAL_NS = 750 * MS;

    /** A message's pieces leave together. After this silence the rest is asked for, and then after twice as long. */
    static final long FRAGMENT_GAP_NS = 5 * MS;

    /** The least time between the packets that are let through to a silent peer. */
    static final long LEAST_PROBE_GAP_NS = 50 * MS;

    /** Heavy reordering also makes packets too old, and replies can still come in the session before the current one. */
    static final long LEAST_RENEWAL_GAP_NS = SECOND;

    /** A refusal of a key is reported for this long, which is several heartbeats. */
    public static final long REJECTION_KEPT_NS = 10 * SECOND;

    private TransportTimes() {}
}
