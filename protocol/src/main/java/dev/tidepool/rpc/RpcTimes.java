package dev.tidepool.rpc;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

/** What the length of a queue means, and how long a wave of failovers has the right of way. */
public final class RpcTimes {
    /** A shorter queue is an ordinary batch, and is reported as none. */
    public static final long NOTICEABLE_QUEUE_NS = 10 * MS;

    /** Below this delay nobody is in anybody's way. */
    static final long CROWDED_QUEUE_NS = 20 * MS;

    /** A failover is sent again after about this long. */
    public static final long SWAMPED_QUEUE_NS = Pacing.FIRST_NS;

    /** Those that report no queue may be dead, so one this short is waited out. */
    public static final long AVOIDABLE_QUEUE_NS = 250 * MS;

    /** A queue this long bears out another node's long one. Busy cores alone make shorter ones. */
    public static final long SHARED_QUEUE_NS = AVOIDABLE_QUEUE_NS / 2;

    /** A calm leader takes members that have been silent this long for cut off, and has its callers carry its messages. */
    public static final long SILENCE_NS = 250 * MS;

    /** Under load, silence is more often a queue than a cut, and two phases or a ferry would lengthen it. */
    public static final long SILENCE_IF_BUSY_NS = SECOND;

    /** A node counts as crowded for this long after the last queue that it reported should have gone. */
    static final long QUEUE_MEMORY_NS = 2 * SECOND;

    /**
     * The share that is refused grows from none to all between these delays. They are long, since a refusal costs as
     * much as an answer, and a caller that waits for either sends nothing else.
     */
    static final long SHED_FROM_NS = SECOND;

    static final long SHED_ALL_NS = 2 * SHED_FROM_NS;

    /** A caller whose requests wait is told of the queue no more often. */
    static final long TELL_EVERY_NS = 100 * MS;

    /** The longest queue that a node reports, and so its longest hint. */
    static final int MAX_HINT_MS = 5_000;

    /**
     * How far the forecast may run ahead of the oldest job's age. A moment without a core makes it seconds, for which
     * the node would shed requests, and their callers would wait twice as long before they asked again.
     */
    static final long MAX_FORECAST_LEAD_NS = 500 * MS;

    /** Up to 100 requests a second are no wave. */
    static final long CALM_GAP_NS = 10 * MS;

    /** A wave has passed once its requests have stopped for this long. */
    static final long TROUGH_NS = 100 * MS;

    /** Failovers that go on for longer are a steady load, and waiting for their end would only make other work late. */
    public static final long LONGEST_CREST_NS = 750 * MS;

    /** The longest lull between two waves of one storm. */
    public static final long LULL_NS = 5 * SECOND;

    /**
     * Failovers that have had a queue for this long are no wave, but go on for seconds, as when a zone dies. Other work
     * cannot sit that out, so each of the clients' two lanes then gets a larger share.
     */
    static final long LONG_STORM_NS = 500 * MS;

    /** It bridges the gaps between a wiped node's requests, and the start of the next node in a row of wipes. */
    public static final long RIGHT_OF_WAY_NS = 2 * SECOND;

    /** Ordinary requests are gathered for this long, which is well short of the time after which a caller repeats one. */
    static final long GIVE_WAY_NS = 100 * MS;

    /** While a wave lacks cores, new questions wait. They are looked at this often, and wait no longer than a wave lasts. */
    static final long WAY_FOR_WAVE_NS = 40 * MS;

    static final long LONGEST_WAY_FOR_WAVE_NS = 12 * WAY_FOR_WAVE_NS;

    /** Between the bursts of a question to many nodes. */
    static final long FAN_OUT_PAUSE_NS = 2 * MS;

    /** Messages that are sent together would share a datagram. */
    static final long PROBE_GAP_NS = 20 * MS;

    /** Four million rows are counted in about 10 s of a core, and the node may share that core with several others. */
    static final long LONGEST_WORK_NS = 120 * SECOND;

    private static final int QUEUES_IN_A_TIMEOUT = 50;

    private RpcTimes() {}

    /** A queue that a call could have sat through many times over is not why its time ran out. */
    public static boolean explains(long queueNs, long timeoutNs) {
        return QUEUES_IN_A_TIMEOUT * queueNs >= timeoutNs;
    }
}
