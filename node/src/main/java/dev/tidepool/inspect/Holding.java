package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.Presence;
import dev.tidepool.limits.Growth;
import dev.tidepool.member.Replica;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a node holds of one cell. Unlike a query, asking for it changes nothing, and a node with a bad disk answers.
 *
 * @param standings of each of the replica's grants
 * @param outOfHeap whether it takes no larger state
 */
record Holding(
        Replica replica, List<Standing> standings, @Nullable String diskFault, boolean outOfHeap) implements Writable {
    /** In the form of a disk fault, which every release reads. */
    static final Holding QUARANTINED =
            new Holding(Replica.NOTHING, List.of(), "quarantined by a bug: see its log", false);

    Holding {
        if (standings.size() != replica.grants().size()) {
            throw new IllegalArgumentException("each grant has a standing");
        }
    }

    /** Gives the answers by node. */
    static void ask(Rpc rpc, long cell, List<Integer> nodes, Priority priority, Consumer<Map<Integer, Holding>> done) {
        var id = new InspectMethods.CellId(cell);
        FanOut.ask(rpc, nodes, InspectMethods.HOLDING, priority, id, Timeouts.USUAL_NS, done);
    }

    /** A member that is behind counts too, as whoever needs its vote brings it the newest state. */
    Presence presence(Seat seat) {
        for (int i = 0; i < standings.size(); i++) {
            Replica.Grant grant = replica.grants().get(i);
            if (grant.incarnation() == seat.incarnation() && grant.serial() == seat.serial()) {
                return diskFault == null ? Presence.of(standings.get(i)) : Presence.ABSENT;
            }
        }
        return Presence.LOST;
    }

    /** The exception to that. */
    boolean cannotTake(CellState newest) {
        CellState own = replica.state();
        return outOfHeap && !newest.isSystem() && Growth.bytes(newest) > (own == null ? 0 : Growth.bytes(own));
    }

    static Holding read(WireReader in) {
        return new Holding(
                Replica.read(in),
                in.list(each -> each.oneOf(Standing.ALL)),
                in.optional(WireReader::text),
                in.hasMore() && in.bool());
    }

    @Override
    public void write(WireWriter out) {
        out.value(replica).list(standings, (each, standing) -> each.varint(Standing.ALL.indexOf(standing)));
        out.optional(diskFault, WireWriter::text);
        if (outOfHeap) {
            out.bool(true);
        }
    }
}
