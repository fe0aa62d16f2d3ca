package dev.tidepool.roster;

import dev.tidepool.cell.Seat;
import java.util.Collection;
import java.util.Objects;

/** Counts nodes as far as they fall silent one by one: by their machines, or singly where machines are too few to spare three. */
public final class Spread {
    /** How many a bar may miss. Any one more include a node that has it. */
    public static final int MOST_MISSED = Seat.MAJORITY - 1;

    private static final int FEWEST_MACHINES = 8;

    private Spread() {}

    public static long of(Collection<Integer> nodes, RosterView view) {
        boolean byMachine = view.nodeIds().stream()
                        .map(node -> machineOf(node, view))
                        .distinct()
                        .limit(FEWEST_MACHINES)
                        .count()
                == FEWEST_MACHINES;
        return byMachine
                ? nodes.stream().map(node -> machineOf(node, view)).distinct().count()
                : nodes.size();
    }

    private static String machineOf(int node, RosterView view) {
        return Objects.requireNonNull(view.node(node)).machine();
    }
}
