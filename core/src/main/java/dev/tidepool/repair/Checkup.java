package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.repair.Fitness.Condition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The condition of one cell's seats, what that calls for, and whose turn it is. */
final class Checkup {
    private final long cell;
    private final List<Seat> seats;
    private final Fitness fitness;
    private final Condition[] conditions = new Condition[Seat.PER_CELL];

    Checkup(CellState state, Fitness fitness) {
        this(new Glance(state.cell(), state.membership().seats()), fitness);
    }

    Checkup(Glance glance, Fitness fitness) {
        cell = glance.cell();
        seats = glance.seats();
        this.fitness = fitness;
        for (int i = 0; i < conditions.length; i++) {
            conditions[i] = fitness.of(seats.get(i));
        }
    }

    int healthy() {
        return count(Condition.HEALTHY) + count(Condition.DRAINING);
    }

    /** Whether the cell has no majority that is surely good, and some of its members are silent. */
    boolean mayBeStuck() {
        return healthy() < Seat.MAJORITY && healthy() + count(Condition.STALE) < Seat.PER_CELL;
    }

    /** The swap that the cell needs and could get, if any. */
    @Nullable
    Chore need() {
        if (count(Condition.HEALTHY) == Seat.PER_CELL) {
            return null;
        }
        int healthy = healthy();
        int stale = count(Condition.STALE);
        if (healthy + stale < Seat.MAJORITY) {
            return null;
        }
        if (stale > 0 || (count(Condition.DOWN) > 0 && hasSpare())) {
            if (mayBeStuck()) {
                return Chore.MEND_IN_DOUBT; // Only the stale members know whether their disks were vouched for.
            }
            int missing = Seat.PER_CELL - healthy;
            return missing == 1 ? Chore.MEND_ONE : missing == 2 ? Chore.MEND_TWO : Chore.MEND_NO_SLACK;
        }
        return healthy == Seat.PER_CELL && hasSpare() ? Chore.DRAIN : null;
    }

    /**
     * The node's place in the line of members that may drive the cell; 7 if it is not in it. The line starts at a seat
     * picked by the cell's id, so that the work is spread evenly. Stale members come last, as they may have been wiped,
     * unless the cell needs them all anyway: the few that were not rebooted would otherwise drive every renewal.
     */
    int turnOf(int node) {
        return placeInLine(node, healthy() < Seat.MAJORITY && !mayBeStuck());
    }

    /** Whether the node is the one that counts the cell in the census. */
    boolean isCountedBy(int node) {
        return placeInLine(node, false) == 0;
    }

    List<Integer> nodes(Condition... wanted) {
        var nodes = new ArrayList<Integer>();
        for (Condition condition : wanted) {
            for (int i = 0; i < conditions.length; i++) {
                if (conditions[i] == condition) {
                    nodes.add(seats.get(i).node());
                }
            }
        }
        return nodes;
    }

    List<Integer> answering() {
        return nodes(Condition.HEALTHY, Condition.DRAINING, Condition.STALE);
    }

    private int placeInLine(int node, boolean staleAreEqual) {
        int first = Math.floorMod(cell, Seat.PER_CELL);
        int turn = 0;
        for (int step = 0; step < 2 * Seat.PER_CELL; step++) {
            int i = (first + step) % Seat.PER_CELL;
            boolean stale = conditions[i] == Condition.STALE;
            boolean inLine = step < Seat.PER_CELL
                    ? conditions[i] == Condition.HEALTHY
                            || conditions[i] == Condition.DRAINING
                            || (stale && staleAreEqual)
                    : stale && !staleAreEqual;
            if (inLine && seats.get(i).node() == node) {
                return turn;
            }
            turn += inLine ? 1 : 0;
        }
        return Seat.PER_CELL;
    }

    private boolean hasSpare() {
        int usableMembers = 0;
        for (Seat seat : seats) {
            usableMembers += fitness.isUsable(seat.node()) ? 1 : 0;
        }
        return fitness.usableCount() > usableMembers;
    }

    private int count(Condition wanted) {
        int count = 0;
        for (Condition condition : conditions) {
            count += condition == wanted ? 1 : 0;
        }
        return count;
    }
}
