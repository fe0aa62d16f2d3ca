package dev.tidepool.driver;

import dev.tidepool.limits.Pressure;

/** What a {@link QuorumCall} knows of one node of the route's location. */
final class AskedMember extends MemberReply {
    /** Not asked so far. */
    boolean spared = true;

    long carriedSlot = -1;

    /** The highest of its replies, even of those that no longer count. */
    long shownSlot = Long.MIN_VALUE;

    /** What it has told this call. */
    Pressure pressure = Pressure.NONE;

    /** It has said that it is overloaded. */
    boolean hinted;

    /** It is left alone until {@link #quietUntilNs}, because it asked for that or has a large request to read. */
    boolean putOff;

    boolean refusesCredential;
    long quietUntilNs;
    long askedNs;

    AskedMember(int node) {
        super(node);
    }

    boolean isAwaited() {
        return !spared && reply == null;
    }
}
