package dev.tidepool.feed;

import dev.tidepool.cell.RecordNote;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * Asks a node for its next notes.
 *
 * @param ageMs older notes are passed over
 * @param oneIn 0 for all notes. Otherwise a sample, of the same one cell in so many at every node, with no creations
 */
record NoteQuery(Position from, long ageMs, String prefix, int oneIn, int most) implements Writable {

    static final Method<NoteQuery, Page> METHOD = new Method<>(MethodCode.HISTORY_NOTES, NoteQuery::read, Page::read);

    static final long ANY_AGE = Long.MAX_VALUE;

    /** A tenth of a millisecond of the node's loop, and some ten datagrams. */
    static final int MOST_NOTES = 256;

    /**
     * @param skips whether notes may be missing between the position that was asked for and these
     * @param zeroMs the node's time of day at its start, which the times of notes count from
     * @param keptMs for how long back the node has all its notes
     */
    record Page(List<RecordNote> notes, Position next, boolean more, boolean skips, long zeroMs, long keptMs)
            implements Writable {

        static Page read(WireReader in) {
            return new Page(
                    in.list(RecordNote::read), Position.read(in), in.bool(), in.bool(), in.int64(), in.varint());
        }

        @Override
        public void write(WireWriter out) {
            out.list(notes).value(next).bool(more).bool(skips).int64(zeroMs).varint(keptMs);
        }
    }

    NoteQuery startingAt(Position next) {
        return new NoteQuery(next, ageMs, prefix, oneIn, most);
    }

    boolean matches(RecordNote note) {
        return note.volume().startsWith(prefix)
                && (oneIn == 0 || (Long.hashCode(note.cell()) % oneIn == 0 && !note.isOfNewCell()));
    }

    private static NoteQuery read(WireReader in) {
        return new NoteQuery(
                Position.read(in), in.varint(), in.text(), in.upTo(Integer.MAX_VALUE), in.upTo(MOST_NOTES));
    }

    @Override
    public void write(WireWriter out) {
        out.value(from).varint(ageMs).text(prefix).varint(oneIn).varint(most);
    }
}
