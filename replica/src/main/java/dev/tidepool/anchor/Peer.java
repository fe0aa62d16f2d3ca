package dev.tidepool.anchor;

import dev.tidepool.rpc.Priority;
import dev.tidepool.topology.Site;
import dev.tidepool.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Another node: what waits to be sent to it, and whether it answers. The latter only chooses whom to ask. */
final class Peer {
    final int node;

    /** The bundle that is being filled, if any. */
    @Nullable
    WireWriter unsent;

    Priority priority = Priority.BACKGROUND;

    @Nullable
    Site site;

    /** When its last bundle came. */
    long heardNs;

    private long answeredNs;
    private long probedNs;
    private long suspectSinceNs;
    private boolean suspect;

    /** Whether it was last far behind the other members, with a vote and with a read. A hung disk holds up only votes. */
    boolean lagsInVotes;

    boolean lagsInReads;

    /** The last round that asked it although it lags. That round does not wait for it, and its answer shows if it still does. */
    @Nullable
    Trial trial;

    record Trial(long round, boolean ofVote, long startNs) {}

    Peer(int node, long nowNs) {
        this.node = node;
        answeredNs = heardNs = probedNs = nowNs - AnchorTimes.LONGEST_ROUND_NS;
    }

    void answered(long nowNs) {
        answeredNs = nowNs;
        suspect = false;
    }

    boolean lags(boolean inVotes) {
        return inVotes ? lagsInVotes : lagsInReads;
    }

    void noteLag(boolean inVotes, boolean lags) {
        lagsInVotes = inVotes ? lags : lagsInVotes;
        lagsInReads = inVotes ? lagsInReads : lags;
    }

    boolean hasAnsweredSince(long thenNs) {
        return answeredNs - thenNs >= 0;
    }

    /** It is passed over until it answers anything. */
    void wasLate(long nowNs) {
        if (!suspect) {
            suspect = true;
            suspectSinceNs = probedNs = nowNs;
            site = null; // It may be moving.
        }
    }

    boolean isSuspect() {
        return suspect;
    }

    boolean isSuspectFor(long durationNs, long nowNs) {
        return suspect && nowNs - suspectSinceNs >= durationNs;
    }

    /** Whether it is time to ask if it is there. It then counts as asked. */
    boolean takeProbe(long nowNs, long gapNs) {
        boolean due = nowNs - probedNs >= gapNs;
        probedNs = due ? nowNs : probedNs;
        return due;
    }
}
