package dev.tidepool.anchor;

/** How a node's lean rounds have gone since its start. */
public final class RoundCounts {
    long writes;
    long reads;
    long sparesAsked;
    long givenUp;

    /** Slots that were decided in the anchor's ballot. */
    public long writes() {
        return writes;
    }

    /** Reads that found a quorum with no vote. */
    public long reads() {
        return reads;
    }

    /** Questions beyond a round's first three. */
    public long sparesAsked() {
        return sparesAsked;
    }

    /** Rounds that were left to two phases after they had begun. */
    public long givenUp() {
        return givenUp;
    }
}
