package dev.tidepool.repair;

import dev.tidepool.cell.Seat;
import dev.tidepool.member.Replica;
import dev.tidepool.repair.Fitness.Condition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts of a node's rows, all judged by one {@link Fitness}. */
final class RowCounts {
    private static final int MAX_AWAITED_SHOWN = 64;

    final Fitness fitness;
    private final int self;
    private final long[] cellsByHealthyMembers = new long[Seat.PER_CELL + 1];
    private final Map<Integer, Long> stuckCellsByAwaitedNode = new TreeMap<>();

    /** Of all the cells that this node has a seat in, whoever counts them. */
    private final long[] seatsByHealthyMembers = new long[Seat.PER_CELL + 1];

    private long inNeed;

    RowCounts(int self, Fitness fitness) {
        this.self = self;
        this.fitness = fitness;
    }

    /** Counts a row in with a weight of 1, or out again with -1. */
    void count(Replica replica, int weight) {
        Glance glance = Glance.at(replica, self);
        if (glance != null) {
            count(new Checkup(glance, fitness), weight);
        }
    }

    void count(Checkup checkup, int weight) {
        seatsByHealthyMembers[checkup.healthy()] += weight;
        inNeed += checkup.need() == null ? 0 : weight;
        if (checkup.isCountedBy(self)) {
            cellsByHealthyMembers[checkup.healthy()] += weight;
            if (checkup.mayBeStuck()) {
                checkup.nodes(Condition.DOWN, Condition.HELD)
                        .forEach(node -> stuckCellsByAwaitedNode.merge(node, (long) weight, Long::sum));
            }
        }
    }

    long seats() {
        return Arrays.stream(seatsByHealthyMembers).sum();
    }

    /** Whether a cell could be without slack by newer beliefs. Finding out for sure takes a pass. */
    boolean mayBeEndangeredBy(Fitness newer) {
        long mostHealthy = Math.min(Seat.PER_CELL, Seat.MAJORITY + newer.worsenedSince(fitness));
        return Arrays.stream(seatsByHealthyMembers, 0, (int) mostHealthy + 1).sum() > 0
                || fitness.equals(Fitness.UNKNOWN);
    }

    /** The cells that need a swap, whoever's turn it is. */
    long inNeed() {
        return inNeed;
    }

    List<Long> cellsByHealthyMembers() {
        return Arrays.stream(cellsByHealthyMembers)
                .map(cells -> Math.max(0, cells))
                .boxed()
                .toList();
    }

    List<Integer> awaitedNodes() {
        return stuckCellsByAwaitedNode.entrySet().stream()
                .filter(node -> node.getValue() > 0)
                .map(Map.Entry::getKey)
                .limit(MAX_AWAITED_SHOWN)
                .toList();
    }
}
