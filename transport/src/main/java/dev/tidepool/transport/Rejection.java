package dev.tidepool.transport;

/**
 * Why a node could not authenticate a request. It tells that where a sealed packet has its nonce, so nothing vouches
 * for it, and it only ever picks a sentence.
 */
enum Rejection {
    /** A cause that this program does not know. */
    UNTOLD(
            0,
            "It has been retired, has not reached those nodes, or is of another cluster: give both sides current files."),
    RETIRED(1, "It has been retired: give this program a current cluster file or a new credential."),
    TOO_NEW(2, "It is newer than the keys of those nodes: give them the current cluster file."),
    DIFFERENT(
            3, "Those nodes have another key under its number, or the file is damaged: give both sides current files."),
    OTHER_CLUSTER(
            4,
            "Those nodes are of another cluster: check the addresses, and which cluster this program's file is from.");

    final int code;
    final String explanation;

    Rejection(int code, String explanation) {
        this.code = code;
        this.explanation = explanation;
    }

    /** As a node sees it. Key ids count up, and wrap around. */
    static Rejection of(int keyId, boolean inRing, int activeKeyId) {
        return inRing ? DIFFERENT : (byte) (keyId - activeKeyId) > 0 ? TOO_NEW : RETIRED;
    }

    /** As the caller sees it, which alone can tell whether the node's cluster is its own. */
    static Rejection told(int code, boolean sameCluster) {
        for (Rejection cause : values()) {
            if (cause.code == code && cause != UNTOLD) {
                return sameCluster ? cause : OTHER_CLUSTER;
            }
        }
        return UNTOLD;
    }
}
