package dev.tidepool.consensus;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Optional;

/**
 * Asks a node for seats. Above background priority, it says that the existing cells have no slack.
 *
 * @param newCells cells being created, for their generation 0
 * @param existing cells whose next generation would name the seat; the node keeps these states
 */
public record Offer(List<Long> newCells, List<CellState> existing) implements Writable {
    public static Offer read(WireReader in) {
        return new Offer(in.list(WireReader::int64), in.list(CellState::read));
    }

    @Override
    public void write(WireWriter out) {
        out.list(newCells, WireWriter::int64).list(existing);
    }

    /** The seats, synced, in the order asked: new cells first. Empty where the cell is past that generation, or the node is full or draining. */
    public record Granted(List<Optional<Seat>> seats) implements Writable {
        public static Granted read(WireReader in) {
            return new Granted(in.list(each -> Optional.ofNullable(each.optional(Seat::read))));
        }

        @Override
        public void write(WireWriter out) {
            out.list(seats, (each, seat) -> each.optional(seat.orElse(null), WireWriter::value));
        }
    }
}
