package dev.tidepool.member;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node holds of one cell. With a state but no grants it is a former member's forwarding pointer.
 *
 * @param state null only between the offer and the install of a new cell
 */
public record Replica(List<Grant> grants, @Nullable CellState state) implements Writable {
    public static final Replica NOTHING = new Replica(List.of(), null);

    /** A seat of this node, and the generation that it was offered for. */
    public record Grant(int incarnation, int serial, long generation) implements Writable {
        public boolean is(@Nullable Seat seat) {
            return seat != null && seat.incarnation() == incarnation && seat.serial() == serial;
        }

        @Override
        public void write(WireWriter out) {
            out.int32(incarnation).varint(serial).varint(generation);
        }
    }

    public static Replica decode(byte[] row) {
        return new WireReader(row).whole(Replica::read);
    }

    public static Replica read(WireReader in) {
        return new Replica(readGrants(in), in.optional(CellState::read));
    }

    public static List<Grant> readGrants(WireReader in) {
        return in.list(each -> new Grant(each.int32(), each.upTo(Integer.MAX_VALUE), each.varint()));
    }

    @Override
    public void write(WireWriter out) {
        out.list(grants).optional(state);
    }

    /** The seat with which the node votes on the next slot: one that the state names and the node holds. */
    public @Nullable Seat seat(int node) {
        Seat named = state == null ? null : state.membership().seatOf(node);
        for (Grant grant : grants) {
            if (grant.is(named)) {
                return named;
            }
        }
        return null;
    }

    /** Whether it holds a seat for a generation that is not decided yet, as far as it knows. */
    public boolean hasOpenOffer() {
        return grants.stream().anyMatch(grant -> state == null || grant.generation() > state.generation());
    }

    /** Takes a newer state, and frees the seats whose generation was decided without them. */
    Replica learn(int node, CellState newer) {
        Seat named = newer.membership().seatOf(node);
        var kept = new ArrayList<Grant>(grants.size());
        for (Grant grant : grants) {
            if (grant.is(named) || grant.generation() > newer.generation()) {
                kept.add(grant);
            }
        }
        return new Replica(kept, newer);
    }

    Replica with(Grant grant) {
        var more = new ArrayList<>(grants);
        more.add(grant);
        return new Replica(more, state);
    }
}
