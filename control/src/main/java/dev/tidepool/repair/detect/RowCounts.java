package dev.tidepool.repair.detect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.health.CellHealth;
import dev.tidepool.member.Replica;
import dev.tidepool.repair.detect.ClusterView.SeatHealth;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts of a node's rows, all judged by one {@link ClusterView}. */
public final class RowCounts {
    private static final int MAX_AWAITED_SHOWN = 64;

    public final ClusterView view;
    private final int self;
    private final long[] cellsByHealthyMembers = new long[Seat.PER_CELL + 1];
    private final Map<Integer, Long> stuckCellsByAwaitedNode = new TreeMap<>();

    private long seats;
    private long inNeed;

    RowCounts(int self, ClusterView view) {
        this.self = self;
        this.view = view;
    }

    /** Counts a row in with a weight of 1, or out again with -1. */
    void count(Replica replica, int weight) {
        CellState state = replica.state();
        if (state != null && !state.deleted() && replica.seat(self) != null) {
            count(new RepairNeed(state, view), weight);
        }
    }

    void count(RepairNeed needs, int weight) {
        seats += weight;
        inNeed += needs.task() == null ? 0 : weight;
        // The first in line drives the cell's swaps, so it is the least likely to have missed one.
        if (needs.turnOf(self) == 0) {
            CellHealth health = needs.health();
            cellsByHealthyMembers[health.healthyMembers()] += weight;
            if (!health.commits()) {
                needs.nodes(SeatHealth.DOWN, SeatHealth.HELD)
                        .forEach(node -> stuckCellsByAwaitedNode.merge(node, (long) weight, Long::sum));
            }
        }
    }

    public long seats() {
        return seats;
    }

    /** The cells that need a swap, whoever's turn it is. */
    public long inNeed() {
        return inNeed;
    }

    public List<Long> cellsByHealthyMembers() {
        return Arrays.stream(cellsByHealthyMembers)
                .map(cells -> Math.max(0, cells))
                .boxed()
                .toList();
    }

    public List<Integer> awaitedNodes() {
        return stuckCellsByAwaitedNode.entrySet().stream()
                .filter(node -> node.getValue() > 0)
                .map(Map.Entry::getKey)
                .limit(MAX_AWAITED_SHOWN)
                .toList();
    }
}
