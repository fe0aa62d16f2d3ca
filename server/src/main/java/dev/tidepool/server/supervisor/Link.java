package dev.tidepool.server.supervisor;

/** One end of an unbroken stretch of mirroring. It lives only in memory, so no restart, wipe or fence leaves one behind. */
final class Link {
    final String peer;

    /** Drawn by the primary, so that no earlier link's echo counts. */
    final long offer;

    /** The ticket of a link that left both copies the same, or 0 if all blocks must be copied. */
    final long resumes;

    /** Drawn by the mirror, so that a repeated offer cannot pass an empty disk off as the one that got the blocks. */
    long ticket;

    /** Of the volume, in bytes. */
    long size;

    /** Where the mirror takes blocks. */
    int port;

    /** Whether this end's driver has been set to work. */
    boolean started;

    /** Whether the primary's driver says that the mirror has every block. */
    boolean synced;

    /** Whether the primary is also bound to the mirror and its lease, so that the mirror may call itself whole. */
    boolean sealed;

    /** Whether the mirror has saved that. */
    boolean whole;

    boolean broken;

    /** Whether the peer has said {@link Note.Bye}. */
    boolean parting;

    /** Until when the primary may serve, by its own clock. */
    long leaseMs;

    Link(String peer, long offer, long resumes) {
        this.peer = peer;
        this.offer = offer;
        this.resumes = resumes;
    }

    /** For the blocks' connection. Only the two ends know these numbers, as notes are encrypted. */
    String key() {
        return keyOf(offer, ticket);
    }

    static String keyOf(long one, long other) {
        return "%016x%016x".formatted(one, other);
    }
}
