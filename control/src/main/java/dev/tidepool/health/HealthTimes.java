package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.env.Timeouts;

/** How soon a node is taken for dead, and for back. */
final class HealthTimes {
    /** Between a node's rounds of pings. */
    static final long HEARTBEAT_NS = 400 * MS;

    /** A loop that runs this late may have left replies unread. */
    static final long STALL_NS = 250 * MS;

    /** A node whose loop ran this late may have been taken for dead meanwhile. */
    static final long LONG_PAUSE_NS = SECOND;

    /** Time for another node to ping a suspected twin, and to answer. */
    static final long TWIN_PROBE_NS = Timeouts.SILENT_NS * 3 / 2;

    /** Late answers raise the wait for a ping up to this. */
    static final long LONGEST_PATIENCE_NS = 10 * SECOND;

    /** Short enough that a node which dies just then is still replaced within 10 s. Late answers raise it further. */
    static final long PATIENCE_AFTER_REBOOT_NS = 5 * SECOND;

    /** A raised wait halves in this time. */
    static final double PATIENCE_HALF_LIFE_NS = 15.0 * SECOND;

    /** Long enough for the diagnoses on a whole rack or zone to arrive, or for wrong ones to be overridden. */
    static final long SETTLE_NS = 5 * SECOND;

    /** Longer than the time between two inquiries, so a node that stays cut off never stops knowing it. */
    static final long CUT_OFF_FOR_NS = 4 * SECOND;

    /** A node that has been down for this long did not go silent together with any that is only now reported. */
    static final long APART_NS = 2_500 * MS;

    /** A node that fails for the third time, each within this of its last return, is likely to be back again. */
    static final long FLAP_NS = 15 * SECOND;

    /** Each return from an outage is a reason to expect more for this long. Those of many add up, to a limit. */
    static final long NEXT_RETURN_NS = 2 * SECOND;

    /** Less than it takes to find a death, so one that follows the last return is not held. */
    static final long AMID_RETURNS_NS = 1_500 * MS;

    static final long LAST_RETURN_NS = 10 * SECOND;

    /** A sync that has waited this long when sampled is far beyond a busy disk's. */
    static final long DISK_CRAWL_NS = 200 * MS;

    /** A sample counts for at most this much, plus four times the average, so one pause, however long, is no load. */
    static final long LOAD_SURPRISE_NS = 8 * MS;

    /** On crowded cores it takes up to this long to find the next death. */
    static final long PRESSED_NS = 6 * SECOND;

    /** A slow loop looks calm between two floods. */
    static final long CROWDED_FOR_NS = 30 * SECOND;

    private HealthTimes() {}
}
