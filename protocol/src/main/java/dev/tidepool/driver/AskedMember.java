package dev.tidepool.driver;

/** What a {@link QuorumCall} knows of one node of the route's location. */
final class AskedMember extends MemberReply {
    /** Not asked so far. */
    boolean spared = true;

    long carriedSlot = -1;

    /** It has said that it is overloaded. */
    boolean hinted;

    /** It has asked to be left alone until {@link #quietUntilNs}, for whatever cause. */
    boolean putOff;

    boolean refusesCredential;
    long quietUntilNs;

    AskedMember(int node) {
        super(node);
    }

    boolean isAwaited() {
        return !spared && reply == null;
    }
}
