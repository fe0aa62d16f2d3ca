package dev.tidepool.consensus;

import dev.tidepool.cell.CellState;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** Hands a node decided states to sync. It never creates a seat. */
public record Install(List<CellState> states) implements Writable {
    public static Install read(WireReader in) {
        return new Install(in.list(CellState::read));
    }

    @Override
    public void write(WireWriter out) {
        out.list(states);
    }

    /** What the node has on disk afterwards, compared with the state that it was handed. The order is sent. */
    public enum Holding {
        /** That state, and a seat that it names. */
        SEATED,
        /** That state, but no seat that it names and that can vote. */
        UNSEATED,
        /** A later state. */
        AHEAD,
        /** Nothing of this cell. */
        ABSENT,
        /** Another state for the same slot: a bug or undetected damage. */
        DIVERGED;

        private static final List<Holding> ALL = List.of(values());

        /** Whether the node has a seat in that state, or has gone past it. */
        public boolean isUpToDate() {
            return this == SEATED || this == AHEAD;
        }
    }

    /** One holding for each state, in order. */
    public record Report(List<Holding> holdings) implements Writable {
        public static Report read(WireReader in) {
            return new Report(in.list(each -> each.oneOf(Holding.ALL)));
        }

        @Override
        public void write(WireWriter out) {
            out.list(holdings, (each, holding) -> each.varint(Holding.ALL.indexOf(holding)));
        }
    }
}
