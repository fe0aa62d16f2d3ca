package dev.tidepool.feed;

import dev.tidepool.cell.RecordNote;
import dev.tidepool.member.ChangeNotes;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.WaveGauge;
import java.util.ArrayList;
import java.util.function.LongSupplier;

/** A node's side of the feed and of the fleet's history. It keeps nothing about its readers. */
public final class NoteService {

    /** Bounds the work for a query that few notes match. */
    private static final int MOST_VISITS = 4 * NoteQuery.MOST_NOTES;

    private final ChangeNotes notes;
    private final Rpc rpc;
    private final WaveGauge waves;
    private final LongSupplier wallClockUs;
    private int run;

    public NoteService(ChangeNotes notes, Rpc rpc, Dispatcher dispatcher, LongSupplier wallClockUs) {
        this.notes = notes;
        this.rpc = rpc;
        this.wallClockUs = wallClockUs;
        waves = dispatcher.waves();
        notes.timeWith(rpc.scheduler());
        dispatcher.serve(NoteQuery.METHOD, (query, responder) -> responder.answer(pageFor(query)));
    }

    /** At a wave's crest it gives no notes, since each would bring a read. */
    private NoteQuery.Page pageFor(NoteQuery query) {
        run = run != 0 ? run : rpc.random().nextInt() | 1;
        long nowMs = notes.nowMs();
        long asked = query.from().number();
        boolean goesOn = query.from().run() == run && asked >= notes.first() && asked <= notes.end();
        long from = goesOn ? asked : notes.firstSince(nowMs - query.ageMs());
        int most = waves.isAtCrest() ? 0 : query.most();

        var found = new ArrayList<RecordNote>();
        int[] visits = {0};
        long next = notes.visit(from, (note, asker) -> {
            boolean hasRoom = found.size() < most && visits[0]++ < MOST_VISITS;
            if (hasRoom && query.matches(note)) {
                found.add(note);
            }
            return hasRoom;
        });
        return new NoteQuery.Page(
                found,
                new Position(run, next),
                next < notes.end(),
                !goesOn,
                wallClockUs.getAsLong() / 1_000 - nowMs,
                nowMs - oldestMs());
    }

    private long oldestMs() {
        long[] atMs = {0};
        if (notes.first() > 0) {
            notes.visit(0, (note, asker) -> {
                atMs[0] = note.atMs();
                return false;
            });
        }
        return atMs[0];
    }
}
