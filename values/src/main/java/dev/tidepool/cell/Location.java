package dev.tidepool.cell;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * Where a cell's members were. It may be stale, which costs a redirect and never a wrong answer.
 *
 * @param generation how often the cell's seats had changed, which orders the locations of one cell
 */
public record Location(long cell, long generation, List<Integer> nodes) implements Writable {
    public Location {
        if (nodes.size() != Seat.PER_CELL) {
            throw new IllegalArgumentException("a location names " + Seat.PER_CELL + " nodes, not " + nodes.size());
        }
        nodes = List.copyOf(nodes);
    }

    /** It is not 0, and the digests of several locations add up to one of them all. */
    public static long digestOf(long cell, long generation) {
        return cell * (2 * generation + 1);
    }

    public static Location read(WireReader in) {
        return new Location(in.int64(), in.varint(), in.list(WireReader::int32));
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell).varint(generation).list(nodes, WireWriter::int32);
    }
}
