package dev.tidepool.feed;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.RecordNote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/**
 * A change that may have been made, or may yet be.
 *
 * @param firstEpoch of a new cell, which has no slot to wait for but its name; otherwise 0
 * @param sinceS the reader's time when it first met it. A wrong one only hastens or delays a harmless write
 */
record Hint(String volume, long cell, long slot, long firstEpoch, long sinceS) implements Writable {

    static Hint of(RecordNote note, long nowS) {
        long firstEpoch = note.isOfNewCell() ? note.was().epoch() : 0;
        return new Hint(note.volume(), note.cell(), note.slot(), firstEpoch, nowS);
    }

    /** Whether this answer shows the change, or proves that it will never be the volume's latest. */
    boolean isSettledBy(Outcome read) {
        if (read instanceof Outcome.Answered answered) {
            CellState state = answered.state();
            return state.cell() == cell ? state.slot() >= slot : state.record().epoch() >= firstEpoch;
        }
        // Only a cell that has had the name is asked for votes.
        return read instanceof Outcome.NotApplied gone
                && gone.reason() == Outcome.Reason.GONE
                && (firstEpoch == 0 || gone.lastCell() == cell);
    }

    boolean isOlderThan(long seconds, long nowS) {
        return Math.abs(nowS - sinceS) > seconds;
    }

    static Hint read(WireReader in) {
        return new Hint(Names.check("volume", in.text()), in.int64(), in.varint(), in.varint(), in.varint());
    }

    @Override
    public void write(WireWriter out) {
        out.text(volume).int64(cell).varint(slot).varint(firstEpoch).varint(sinceS);
    }
}
