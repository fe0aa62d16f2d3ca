package dev.tidepool.retry;

import dev.tidepool.cell.Result;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.store.Store;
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
    private final NoteMemory memory;
    private final SyncedReplies synced;

    /** By the hash of the server's name, in the order of their last use. */
    private final Map<Long, Shelf> shelves = new LinkedHashMap<>();

    /** The horizon of a new shelf, which covers those that were dropped whole. */
    private long horizon;

    private int bytes;

    public RefusalNotes(Store store, Replicas replicas, Scheduler scheduler, LongSupplier nowUs) {
        this.replicas = replicas;
        this.nowUs = nowUs;
        this.memory = new NoteMemory(store, replicas, scheduler, nowUs);
        this.synced = new SyncedReplies(store);
    }

    public void serve(Dispatcher dispatcher) {
        replicas.listen(memory);
        dispatcher.serveSequels(RefusalNote.METHOD, replicas.unlessFaulty(this::onOffer));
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
        // A promote's key may be from any time, and the clocks may have been set back. Neither may shut right keys out.
        long latest = nowUs.getAsLong() + KeyedWrite.MAX_AHEAD_US;
        long stamp = Math.min(offer.stamp(), latest);
        shelf.horizon = shelf.horizon > latest ? nowUs.getAsLong() : shelf.horizon;
        RefusalNote note =
                shelf.first(offer.id(), new Kept(stamp, offer.refusal()), memory.isCompleteFor(offer.cell(), stamp));
        shelves.put(server, shelf);
        bytes += shelf.bytes;
        makeRoom();
        if (note.refusal() != null) {
            memory.cover(stamp);
        }
        if (memory.isSaved()) {
            responder.answer(note);
        } else {
            synced.answer(responder, note);
        }
    }

    private void makeRoom() {
        for (var oldestFirst = shelves.values().iterator(); bytes > MAX_BYTES; oldestFirst.remove()) {
            Shelf oldest = oldestFirst.next();
            bytes -= oldest.bytes;
            // One server's key that is ahead must not shut out those of all others.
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

        RefusalNote first(long id, Kept offered, boolean wouldRemember) {
            Kept kept = notes.get(id);
            if (kept == null && wouldRemember && offered.stamp() > horizon) {
                kept = offered;
                notes.put(id, kept);
                bytes += kept.bytes();
                newestStamp = Math.max(newestStamp, kept.stamp());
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
