package dev.tidepool.refill;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.Selection;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks for a page of the cells in which the partner votes, and which name a seat of the node that this incarnation does
 * not hold. It changes nothing.
 *
 * @param nonce tells a new request from a repeat
 * @param firstRound gossip says so too, but may come only after the round has ended
 */
record Survey(int node, int incarnation, long cursor, int nonce, boolean firstRound) implements Writable {
    static final Method<Survey, Page> METHOD = new Method<>(MethodCode.REFILL_SURVEY, Survey::read, Page::read);

    /** A page ends once it has this many cells, which fill 50 datagrams. On full cores each further page can cost a second. */
    private static final int PAGE_CELLS = 4_096;

    /** Or after this many rows, which take some milliseconds of the loop. */
    private static final int PAGE_ROWS = 8_192;

    private static final int STEP_ROWS = 64;

    /** The partner's state and seat in one cell, the incarnation that granted the asker's seat, and its latest fill's count. */
    record Listed(long cell, long generation, long slot, Standing standing, int grantedBy, int fills)
            implements Writable {
        static Listed read(WireReader in) {
            return new Listed(
                    in.int64(), in.varint(), in.varint(), in.oneOf(Standing.ALL), in.int32(), in.upTo(Fill.MAX_COUNT));
        }

        @Override
        public void write(WireWriter out) {
            out.int64(cell).varint(generation).varint(slot);
            out.varint(Standing.ALL.indexOf(standing)).int32(grantedBy).varint(fills);
        }
    }

    /** {@code next} is the cursor of the next page, or 0 after the last. */
    record Page(List<Listed> cells, long next) implements Writable {
        static Page read(WireReader in) {
            return new Page(in.list(Listed::read), in.int64());
        }

        @Override
        public void write(WireWriter out) {
            out.list(cells).int64(next);
        }
    }

    static Survey read(WireReader in) {
        return new Survey(in.int32(), in.int32(), in.int64(), in.int32(), in.bool());
    }

    @Override
    public void write(WireWriter out) {
        out.int32(node).int32(incarnation).int64(cursor).int32(nonce).bool(firstRound);
    }

    Page answer(Replicas replicas) {
        var cells = new ArrayList<Listed>();
        Selection shared = replicas.index().select().naming(node);
        long next = cursor;
        int rows = 0;
        do {
            next = replicas.scan(shared, next, STEP_ROWS, (cell, row) -> list(row, replicas, cells));
            rows += STEP_ROWS;
        } while (next != 0 && cells.size() < PAGE_CELLS && rows < PAGE_ROWS);
        return new Page(cells, next);
    }

    private void list(byte[] bytes, Replicas replicas, List<Listed> cells) {
        ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
        Seat seat = row == null ? null : row.seatOf(node);
        if (row == null || seat == null || row.deleted()) {
            return;
        }
        Fills fills = replicas.fills().in(row);
        Standing standing = replicas.standing(row);
        if (standing.votes() && fills.asHeld(seat).incarnation() != incarnation) {
            cells.add(new Listed(
                    row.cell(),
                    row.generation(),
                    row.slot(),
                    standing,
                    seat.incarnation(),
                    fills.of(node).count()));
        }
    }
}
