package dev.tidepool.retry;

import dev.tidepool.cell.Result;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.topology.Names;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A member's {@link RefusalNote}s, in memory. Each server has a shelf with its own horizon, so one that floods pushes out
 * only its own notes, and no receipt. A key that may have had a note here, or at the seat's last holder, gets none.
 */
public final class RefusalNotes {
    private static final int MAX_BYTES = 2 << 20;

    /** About 600 refusals with no values. */
    private static final int MAX_BYTES_PER_SERVER = 256 << 10;

    private static final int SHELF_BYTES = 192;
    private static final int NOTE_BYTES = 384;
    private static final int VALUE_BYTES = 40;

    private final Replicas replicas;
    private final LongSupplier nowUs;
    private final SeatAges seats;

    /** By the hash of the server's name, in the order of their last use. */
    private final Map<Long, Shelf> shelves = new LinkedHashMap<>();

    /** The horizon of a new shelf, which covers those that were dropped whole. */
    private long horizon;

    private int bytes;

    public RefusalNotes(Replicas replicas, Scheduler scheduler, LongSupplier nowUs) {
        this.replicas = replicas;
        this.nowUs = nowUs;
        this.seats = new SeatAges(replicas.node(), scheduler);
    }

    public void serve(Dispatcher dispatcher) {
        replicas.listen(seats);
        dispatcher.serveSequels(RefusalNote.METHOD, this::onOffer);
    }

    private void onOffer(RefusalNote.Offer offer, Responder<RefusalNote> responder) {
        Claims caller = responder.claims();
        if (caller != null && !caller.isServer(offer.server())) {
            responder.deny(Denial.FORBIDDEN);
            return;
        }
        long server = Names.hash(offer.server());
        Shelf shelf = shelves.remove(server);
        bytes -= shelf == null ? 0 : shelf.bytes;
        shelf = shelf != null ? shelf : new Shelf(horizon);
        RefusalNote note = shelf.first(offer, wouldRemember(offer));
        shelves.put(server, shelf);
        bytes += shelf.bytes;
        makeRoom();
        responder.answer(note);
    }

    private boolean wouldRemember(RefusalNote.Offer offer) {
        Replica replica = replicas.get(offer.cell());
        return replica != null
                && replica.seat(replicas.node()) != null
                && seats.exceeds(offer.cell(), nowUs.getAsLong() - offer.stamp());
    }

    private void makeRoom() {
        for (var oldestFirst = shelves.values().iterator(); bytes > MAX_BYTES; oldestFirst.remove()) {
            Shelf oldest = oldestFirst.next();
            bytes -= oldest.bytes;
            // One server's key from the future must not shut out those of all others.
            horizon = Math.max(horizon, Math.min(oldest.newestStamp, nowUs.getAsLong()));
        }
    }

    private record Kept(long stamp, Result refusal) {
        int bytes() {
            return NOTE_BYTES
                    + 2 * refusal.record().encode().length
                    + refusal.valueBytes()
                    + VALUE_BYTES * refusal.values().size();
        }
    }

    /** One server's notes. */
    private static final class Shelf {
        /** By the key's id, the oldest first. */
        final Map<Long, Kept> notes = new LinkedHashMap<>();

        /** No note that was dropped had a higher stamp. */
        long horizon;

        long newestStamp;
        int bytes = SHELF_BYTES;

        Shelf(long horizon) {
            this.horizon = horizon;
        }

        RefusalNote first(RefusalNote.Offer offer, boolean wouldRemember) {
            Kept kept = notes.get(offer.id());
            if (kept == null && wouldRemember && offer.stamp() > horizon) {
                kept = new Kept(offer.stamp(), offer.refusal());
                notes.put(offer.id(), kept);
                bytes += kept.bytes();
                newestStamp = Math.max(newestStamp, offer.stamp());
                makeRoom();
            }
            return kept == null ? RefusalNote.LOST : new RefusalNote(kept.refusal());
        }

        private void makeRoom() {
            for (var oldestFirst = notes.values().iterator(); bytes > MAX_BYTES_PER_SERVER; oldestFirst.remove()) {
                Kept oldest = oldestFirst.next();
                bytes -= oldest.bytes();
                horizon = Math.max(horizon, oldest.stamp());
            }
        }
    }
}
