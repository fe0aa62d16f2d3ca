package dev.tidepool.lead;

import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** Asks whether a node can be heard, and whether it could lead this cell. With {@link #ANY_CELL} it asks only the first. */
public record Ping(long cell) implements Writable {
    public static final long ANY_CELL = 0;

    /**
     * The answer.
     *
     * @param leads whether the node would lead the cell
     * @param busy whether a late leader may well be only behind, as this node is loaded or has just heard the anchor
     * @param silent those of the cell's members that the node takes for dead
     */
    public record Pong(boolean leads, boolean busy, List<Integer> silent) implements Writable {
        static Pong read(WireReader in) {
            var pong = new Pong(in.bool(), in.bool(), in.list(WireReader::int32));
            Fields.readTrailing(in);
            return pong;
        }

        @Override
        public void write(WireWriter out) {
            out.bool(leads).bool(busy).list(silent, WireWriter::int32);
        }
    }

    static Ping read(WireReader in) {
        var ping = new Ping(in.int64());
        Fields.readTrailing(in);
        return ping;
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell);
    }
}
