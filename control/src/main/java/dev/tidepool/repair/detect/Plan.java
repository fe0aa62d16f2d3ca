package dev.tidepool.repair.detect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The next generation of a cell. With nothing to ask for it names the same seats, which frees all others offered for it.
 *
 * @param nodes its members
 * @param asked those among them that are to be asked for a new seat
 * @param divisible whether any part of it is a gain. Each new seat then has the position of the one that it replaces
 * @param needed those among the asked without which no part is a gain
 * @param extras those among the asked that are no gain by themselves
 */
public record Plan(
        List<Integer> nodes, List<Integer> asked, boolean divisible, List<Integer> needed, List<Integer> extras) {
    public Plan(List<Integer> nodes, List<Integer> asked, boolean divisible) {
        this(nodes, asked, divisible, List.of(), List.of());
    }

    /** The newcomers are asked, and so are the members to renew, if they stay. */
    public static Plan of(CellState state, List<Integer> nodes, List<Integer> renewed, boolean divisible) {
        return new Plan(
                nodes,
                nodes.stream()
                        .filter(node ->
                                renewed.contains(node) || state.membership().seatOf(node) == null)
                        .toList(),
                divisible);
    }

    Plan needing(IntPredicate isNeeded, List<Integer> extras) {
        return new Plan(
                nodes, asked, divisible, asked.stream().filter(isNeeded::test).toList(), extras);
    }

    public boolean asksOnly(IntPredicate allowed) {
        for (int node : asked) {
            if (!allowed.test(node)) {
                return false;
            }
        }
        return true;
    }

    /** The part of it that asks only these nodes, or null if no such part is a gain. */
    public @Nullable Plan askingOnly(IntPredicate allowed) {
        if (asksOnly(allowed)) {
            return this;
        }
        List<Integer> left = asked.stream().filter(allowed::test).toList();
        return isGain(left) ? new Plan(nodes, left, true, needed, extras) : null;
    }

    private boolean isGain(Collection<Integer> part) {
        return divisible && !extras.containsAll(part) && part.containsAll(needed);
    }

    /** The generation that these seats make, or null if they are too few to go on. */
    public @Nullable Membership with(Map<Integer, Seat> granted, Membership present) {
        if (granted.size() < asked.size() && !isGain(granted.keySet())) {
            return null;
        }
        var seats = new ArrayList<Seat>();
        for (int position = 0; position < nodes.size(); position++) {
            Seat seat = granted.getOrDefault(nodes.get(position), present.seatOf(nodes.get(position)));
            seats.add(seat != null ? seat : present.seats().get(position));
        }
        return new Membership(present.generation() + 1, seats);
    }
}
