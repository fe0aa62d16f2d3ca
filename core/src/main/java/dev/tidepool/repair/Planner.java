package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.repair.Fitness.Condition;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Works out a cell's next members. Members that believe the same of the nodes plan the same. */
final class Planner {
    private final RosterView roster;

    Planner(RosterView roster) {
        this.roster = roster;
    }

    /** Replaces dead seats and renews stale ones. A draining seat goes too, if the cell has slack and is then whole. */
    @Nullable
    Plan mend(CellState state, Fitness fitness, IntPredicate welcome) {
        var checkup = new Checkup(state, fitness);
        Chore need = checkup.need();
        if (need == null) {
            return null;
        }
        // The dead come first, so they get the replacements if there are too few.
        List<Integer> mustGo = checkup.nodes(Condition.DOWN);
        int dead = mustGo.size();
        if (checkup.nodes(Condition.HELD).isEmpty() && !need.endangered()) {
            checkup.answering().stream().filter(node -> !fitness.isUsable(node)).forEach(mustGo::add);
        }
        List<Integer> nodes = fitness.placement()
                .replace(
                        state.cell(),
                        primary(state),
                        secondary(state),
                        state.membership().nodes(),
                        mustGo,
                        welcome);
        return Plan.of(state, nodes, checkup.nodes(Condition.STALE), mustGo.size() == dead);
    }

    /** Takes a cell that needs no mending to where a new one would be placed. */
    @Nullable
    Plan move(CellState state, Fitness fitness) {
        return move(state, fitness, node -> true);
    }

    /** The same, with the next best in the place of each newcomer that is not welcome. */
    @Nullable
    Plan move(CellState state, Fitness fitness, IntPredicate welcome) {
        var checkup = new Checkup(state, fitness);
        // Between a promote and the next attach nobody knows where the second copy will be.
        boolean awaitsSecondary =
                state.record().secondary() == null && state.record().epoch() > 1;
        if (awaitsSecondary || checkup.need() != null || !fitness.placement().canPlace()) {
            return null;
        }
        Site primary = primary(state);
        Site secondary = secondary(state);
        List<Integer> members = state.membership().nodes();
        List<Integer> best = fitness.placement().place(state.cell(), primary, secondary);
        IntPredicate allowed = welcome.or(members::contains);
        List<Integer> unwelcome =
                best.stream().filter(node -> !allowed.test(node)).toList();
        if (!unwelcome.isEmpty()) {
            best = fitness.placement().replace(state.cell(), primary, secondary, best, unwelcome, allowed);
        }
        Plan plan = Plan.of(state, inTheOrderOf(members, best), List.of(), false);
        List<Integer> held = checkup.nodes(Condition.HELD);
        if (plan.asked().isEmpty() || held.stream().anyMatch(node -> isIn(node, primary) || isIn(node, secondary))) {
            return null;
        }
        // Silent members are left behind only for a better shape, as when a copy has left their rack.
        return held.isEmpty() || fitness.placement().isBetter(primary, secondary, plan.nodes(), members) ? plan : null;
    }

    /** Members that stay keep their positions, so the cell mostly keeps its driver, who counts it in the census. */
    private static List<Integer> inTheOrderOf(List<Integer> members, List<Integer> chosen) {
        Iterator<Integer> newcomers =
                chosen.stream().filter(node -> !members.contains(node)).iterator();
        var ordered = new ArrayList<>(members);
        ordered.replaceAll(node -> chosen.contains(node) ? node : newcomers.next());
        return ordered;
    }

    private boolean isIn(int node, @Nullable Site site) {
        NodeInfo info = roster.node(node);
        return info == null || info.site().equals(site);
    }

    private @Nullable Site primary(CellState state) {
        return state.isSystem() ? null : roster.server(state.record().primary());
    }

    private @Nullable Site secondary(CellState state) {
        String secondary = state.record().secondary();
        return secondary == null ? null : roster.server(secondary);
    }
}
