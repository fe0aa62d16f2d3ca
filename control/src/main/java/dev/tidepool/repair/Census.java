package dev.tidepool.repair;

import dev.tidepool.cell.Seat;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One node's count of its cells, and how its repair is going. Each cell is counted by exactly one of its healthy
 * members, so the censuses of all nodes add up to the cluster's, once the nodes agree on who is up.
 *
 * @param seats the cells that this node is a member of. A draining node counts every row that a cell may still
 *     need, so it may be stopped at 0, once it is known to have heard of its drain
 * @param cellsByHealthyMembers at index n, how many cells have n {@linkplain dev.tidepool.health.CellHealth#healthyMembers
 *     healthy members}, for n from 0 to 7
 * @param counting whether the node has yet to look at every cell since a node came or went
 * @param waiting the cells that this node has found in need of a swap
 * @param swapped the swaps that it has driven since it started
 * @param divergent how often a member showed it another state for the same slot, which only a bug can cause
 */
public record Census(
        long seats, List<Long> cellsByHealthyMembers, boolean counting, long waiting, long swapped, long divergent)
        implements Writable {
    /** Answered from counters, so it may be asked often. */
    public static final Method<Nothing, Census> METHOD =
            new Method<>(MethodCode.CENSUS, in -> Nothing.NOTHING, Census::read);

    public static final Census EMPTY = new Census(0, Collections.nCopies(Seat.PER_CELL + 1, 0L), false, 0, 0, 0);

    public Census {
        if (cellsByHealthyMembers.size() != Seat.PER_CELL + 1) {
            throw new IllegalArgumentException("a census has a count for 0 to " + Seat.PER_CELL + " members");
        }
    }

    public long cellsWith(int healthyMembers) {
        return cellsByHealthyMembers.get(healthyMembers);
    }

    public long cellsWithAtMost(int healthyMembers) {
        return cellsByHealthyMembers.subList(0, healthyMembers + 1).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    public Census plus(Census other) {
        var cells = new ArrayList<Long>();
        for (int healthy = 0; healthy <= Seat.PER_CELL; healthy++) {
            cells.add(cellsWith(healthy) + other.cellsWith(healthy));
        }
        return new Census(
                seats + other.seats,
                cells,
                counting || other.counting,
                waiting + other.waiting,
                swapped + other.swapped,
                divergent + other.divergent);
    }

    public static Census read(WireReader in) {
        var census =
                new Census(in.varint(), in.list(WireReader::varint), in.bool(), in.varint(), in.varint(), in.varint());
        in.list(WireReader::int32); // Always empty, but 0.8.0 expects the list.
        return census;
    }

    @Override
    public void write(WireWriter out) {
        out.varint(seats).list(cellsByHealthyMembers, WireWriter::varint).bool(counting);
        out.varint(waiting).varint(swapped).varint(divergent).varint(0);
    }
}
