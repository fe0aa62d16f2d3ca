package dev.tidepool.repair.detect;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.env.LongMap;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.repair.schedule.RepairTask;
import java.util.HashMap;
import java.util.Map;

/**
 * Judges rows by one view. Most of them differ only in which nodes have the seats, so those that are alike share one
 * {@link RepairNeed}. See journal/repair-at-full-size.md.
 */
final class SharedNeeds {
    /** Seven numbers of this size fit one key. */
    private static final int KIND_BITS = 9;

    /** About 1 MB. Two kinds of seat make 448 patterns. Rows past it are judged one by one. */
    private static final int MAX_PATTERNS = 4_096;

    final ClusterView view;
    private final int self;
    private final Map<ClusterView.SeatKind, Integer> numbers = new HashMap<>();
    private final LongMap<Integer> numberByHolder = new LongMap<>();
    private final LongMap<RepairNeed> anchored = new LongMap<>();
    private final LongMap<RepairNeed> others = new LongMap<>();
    private final long[] holders = new long[Seat.PER_CELL];

    SharedNeeds(int self, ClusterView view) {
        this.self = self;
        this.view = view;
    }

    /** Unless the row needs mending, the result may name another cell's nodes. This node has the same turn in both. */
    RepairNeed of(long cell, ReplicaRow row, Fills fills) {
        long pattern = (fills.isEmpty() || row.isAnchored()) && row.copyHolders(holders)
                ? patternOf(cell, row.isAnchored(), fills)
                : -1;
        LongMap<RepairNeed> byPattern = row.isAnchored() ? anchored : others;
        RepairNeed needs = byPattern.get(pattern);
        if (needs == null) {
            needs = new RepairNeed(row, fills, view);
            boolean isWhole = needs.task() == null || needs.task() == RepairTask.DRAIN;
            if (isWhole && pattern >= 0 && byPattern.size() < MAX_PATTERNS) {
                byPattern.put(pattern, needs);
            }
        }
        return needs;
    }

    /** The kinds of the seats, in the order of the line of drivers. Negative if they do not fit. */
    private long patternOf(long cell, boolean isAnchored, Fills fills) {
        long pattern = 0;
        int at = RepairNeed.firstInLine(cell, isAnchored);
        for (int left = Seat.PER_CELL; left > 0; left--) {
            Fill fill = fills.of((int) (holders[at] >> Integer.SIZE));
            if (!fill.isNone()) {
                holders[at] = (long) fill.node() << Integer.SIZE | Integer.toUnsignedLong(fill.heldBy());
            }
            Integer number = numberByHolder.get(holders[at]);
            pattern = (pattern << KIND_BITS) | (number != null ? number : number(holders[at]));
            at = at + 1 == Seat.PER_CELL ? 0 : at + 1;
        }
        return numbers.size() < 1 << (KIND_BITS - 1) ? pattern : -1;
    }

    /** It is odd for this node's own seats. */
    private int number(long holder) {
        var seat = new Seat((int) (holder >> Integer.SIZE), (int) holder, 0);
        int number =
                2 * numbers.computeIfAbsent(view.kindOf(seat), first -> numbers.size()) + (seat.node() == self ? 1 : 0);
        numberByHolder.put(holder, number);
        return number;
    }
}
