package dev.tidepool.supervisor;

/**
 * How far the two copies of an epoch have got, as one of them has saved it.
 *
 * @param peer is empty for an only copy
 * @param own rises when this copy's blocks have changed
 * @param heard the highest such count that the peer has told, or 0 if it has told none
 * @param keyless whether the volume had no room for the key {@code last-served}
 */
record Progress(long epoch, String peer, long own, long heard, boolean keyless) {
    static final Progress NONE = new Progress(0, "", 0, 0, false);

    /** What this disk knows of a server's count in an epoch. One that it told in a later epoch is above all of those. */
    Note.Count answer(String server, Note.Count asked, boolean mayBeWhole) {
        long known = epoch > asked.epoch() && heard != 0 ? Long.MAX_VALUE : in(asked.epoch()).heard;
        return new Note.Count(asked.volume(), asked.epoch(), 0, 0, peer.equals(server) ? known : 0, mayBeWhole);
    }

    Progress in(long other) {
        return other == epoch ? this : new Progress(other, "", 0, 0, false);
    }
}
