package dev.tidepool.supervisor;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One end of an unbroken stretch of mirroring. It lives only in memory, so no restart, wipe or fence leaves one behind. */
final class Link {
    /** How often a primary asks whether a recruit has been barred. */
    static final long VET_MS = 2 * Copy.RETRY_MS;

    final String peer;

    /** Drawn by the primary, so that no earlier link's echo counts. */
    final long offer;

    /** The ticket of a link that left both copies the same, or 0. */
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

    /** Whether the primary is also bound to the mirror, and holds reads for its word, so that the mirror may call itself whole. */
    boolean sealed;

    /** Whether the mirror has saved that. */
    boolean whole;

    boolean broken;

    /** Whether the peer has said {@link Note.Bye}. */
    boolean parting;

    /** Whether the mirror's server is to give up its copies. */
    boolean evacuated;

    /** Whether all blocks must be copied when this end's driver is set to work. */
    boolean copies;

    /** When a pulse last stood for this link, and the other end had it too. */
    long pulsedMs;

    /** In a switchover, the link on which this end goes on receiving until the old primary has drained. */
    @Nullable
    Link before;

    /** When a mirror may promote though it hears its primary, which has said that the link is broken. */
    long givenUpMs = Long.MAX_VALUE;

    /** Whether the cluster has said, since the mirror opened its port, that it is not barred. */
    boolean cleared;

    /** The serial of the last beat that was sent. */
    long serial;

    private long nextVetMs;
    private boolean vetting;
    private final Queue<Wait> waits = new ArrayDeque<>();

    /** For the promise that answers a beat after this serial. */
    private record Wait(long serial, Runnable done) {}

    Link(String peer, long offer, long resumes) {
        this.peer = peer;
        this.offer = offer;
        this.resumes = resumes;
        copies = resumes == 0;
    }

    /** Says that the primary is bound to the mirror, and that its driver has stopped with both copies the same. */
    Link drained() {
        started = false;
        copies = false;
        sealed = true;
        return this;
    }

    /** What this end is the same as, once the link has ended with no write under way. */
    Saved.Twin twin() {
        return new Saved.Twin(peer, ticket);
    }

    Note.Beat beat(Store store, boolean hears, long nowMs) {
        Saved saved = store.saved;
        return new Note.Beat(
                saved.volume(),
                saved.record().epoch(),
                store.state.size(),
                offer,
                resumes,
                ticket,
                sealed,
                hears,
                nowMs,
                ++serial);
    }

    /** Returns whether the mirror still has this link. */
    boolean take(Note.Echo echo) {
        if (echo.offer() != offer) {
            return false;
        }
        if (echo.ticket() == 0 || (ticket != 0 && ticket != echo.ticket())) {
            broken = true;
            return false;
        }
        ticket = echo.ticket();

        nextVetMs = port == 0 && echo.port() != 0 ? 0 : nextVetMs;
        port = Math.max(port, echo.port());
        whole |= echo.whole();
        evacuated = echo.evacuated();
        return true;
    }

    void await(Runnable done) {
        waits.add(new Wait(serial, done));
    }

    boolean isAwaited() {
        return !waits.isEmpty();
    }

    void confirm(Note.Echo promise) {
        while (isAwaited() && promise.serial() > waits.element().serial) {
            waits.remove().done.run();
        }
    }

    /** The cell refuses to attach a barred server, but by then it would have every block. */
    void vet(World world) {
        if (vetting || world.nowMs() < nextVetMs) {
            return;
        }
        vetting = true;
        boolean ready = port != 0;
        world.vet(peer, welcome -> {
            vetting = false;
            cleared |= ready && Boolean.TRUE.equals(welcome);
            broken |= Boolean.FALSE.equals(welcome);
            nextVetMs = world.nowMs() + (port != 0 && !cleared ? Copy.BEAT_MS : VET_MS);
        });
    }

    /** For the blocks' connection. Only the two ends know these numbers, as notes are encrypted. */
    String key() {
        return keyOf(offer, ticket);
    }

    static String keyOf(long one, long other) {
        return "%016x%016x".formatted(one, other);
    }
}
