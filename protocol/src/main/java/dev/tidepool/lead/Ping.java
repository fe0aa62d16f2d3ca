package dev.tidepool.lead;

import dev.tidepool.wire.Fields;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/**
 * Asks whether a node can be heard, and whether it would lead this cell in place of a leader that is late.
 *
 * @param insists whether that leader has left a ping unanswered too
 */
public record Ping(long cell, int leader, boolean insists) implements Writable {
    public static final long ANY_CELL = 0;

    /** Asks only whether the node can be heard. */
    public static final Ping BARE = new Ping(ANY_CELL, 0, false);

    /**
     * The answer. A second one follows if the node finds out more about the leader.
     *
     * @param leads whether the node would lead the cell
     * @param busy whether it is behind with its requests, or lacks cores in a wave
     * @param standsIn whether load is no excuse for the leader, so that the caller should leave it unless it answers a ping
     * @param silent those of the cell's members that the node takes for dead, or for so far behind that it would be quicker itself
     */
    public record Pong(boolean leads, boolean busy, boolean standsIn, List<Integer> silent) implements Writable {
        static Pong read(WireReader in) {
            var pong = new Pong(in.bool(), in.bool(), in.bool(), in.list(WireReader::int32));
            Fields.readTrailing(in);
            return pong;
        }

        @Override
        public void write(WireWriter out) {
            out.bool(leads).bool(busy).bool(standsIn).list(silent, WireWriter::int32);
        }
    }

    static Ping read(WireReader in) {
        long cell = in.int64();
        var ping = cell == ANY_CELL ? BARE : new Ping(cell, in.int32(), in.bool());
        Fields.readTrailing(in);
        return ping;
    }

    @Override
    public void write(WireWriter out) {
        out.int64(cell);
        if (cell != ANY_CELL) {
            out.int32(leader).bool(insists);
        }
    }
}
