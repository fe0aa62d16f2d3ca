package dev.tidepool.server.supervisor;

/**
 * How far the two copies of an epoch have got, as one of them has saved it.
 *
 * @param peer is empty for an only copy
 * @param own rises when this copy's blocks have changed
 * @param heard the highest such count that the peer has told, or 0 if it has told none, as release 0.7.0 does not
 * @param keyless whether the volume had no room for the key {@code last-served}
 */
record Progress(long epoch, String peer, long own, long heard, boolean keyless) {
    static final Progress NONE = new Progress(0, "", 0, 0, false);

    Progress in(long other) {
        return other == epoch ? this : new Progress(other, "", 0, 0, false);
    }
}
