package dev.tidepool.repair.detect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.member.KnownFills;
import dev.tidepool.placement.Demand;
import dev.tidepool.repair.detect.ClusterView.SeatHealth;
import dev.tidepool.repair.schedule.RepairTask;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Works out a cell's next members. Members that believe the same of the nodes plan the same. */
public final class Planner {
    private final RosterView roster;
    private final KnownFills fills;
    private Demand demand;

    public Planner(RosterView roster, KnownFills fills) {
        this.fills = fills;
        this.roster = roster;
        demand = Demand.of(roster);
    }

    public void bandsChanged() {
        demand = Demand.of(roster);
    }

    public @Nullable Plan mend(CellState state, ClusterView view, IntPredicate welcome) {
        return mend(state, view, welcome, welcome);
    }

    /**
     * Replaces dead seats and renews stale ones. A sound seat is drained only once the cell is whole, since that
     * swap needs every node that it asks.
     *
     * @param welcomeBack a wiped member that is not is replaced like a dead one
     */
    public @Nullable Plan mend(CellState state, ClusterView view, IntPredicate welcome, IntPredicate welcomeBack) {
        var needs = new RepairNeed(state, fills.in(state), view);
        RepairTask need = needs.task();
        if (need == null) {
            return null;
        }
        // The dead come first, so they get the replacements if there are too few.
        List<Integer> mustGo = needs.nodes(SeatHealth.DOWN);
        needs.wiped().stream().filter(node -> !welcomeBack.test(node)).forEach(mustGo::add);
        boolean whole = need == RepairTask.DRAIN;
        if (needs.nodes(SeatHealth.HELD).isEmpty() && !need.endangered()) {
            needs.nodes(whole ? SeatHealth.DRAINING : SeatHealth.STALE).stream()
                    .filter(node -> !view.isUsable(node) && !mustGo.contains(node))
                    .forEach(mustGo::add);
        }
        List<Integer> nodes = mustGo.isEmpty()
                ? state.membership().nodes()
                : view.placement(demand)
                        .replace(
                                state.cell(),
                                primary(state),
                                secondary(state),
                                state.membership().nodes(),
                                mustGo,
                                welcome);
        return needs.plan(state, nodes, needs.nodes(SeatHealth.STALE), !whole);
    }

    /** Takes a cell that needs no mending to where a new one would be placed. */
    public @Nullable Plan move(CellState state, ClusterView view) {
        return move(state, view, node -> true);
    }

    /** The same, with the next best in the place of each newcomer that is not welcome. */
    public @Nullable Plan move(CellState state, ClusterView view, IntPredicate welcome) {
        var needs = new RepairNeed(state, fills.in(state), view);
        if (needs.task() != null || !view.placement(demand).canPlace()) {
            return null;
        }
        // Between a promote and the next attach nobody knows where the second copy will be.
        if (state.record().secondary() == null
                && state.record().epoch() > 1
                && !view.placement(demand)
                        .isStranded(
                                state.cell(), primary(state), state.membership().nodes())) {
            return outOfAMajority(state, view, welcome);
        }
        Site primary = primary(state);
        Site secondary = secondary(state);
        List<Integer> members = state.membership().nodes();
        List<Integer> best = view.placement(demand).place(state.cell(), primary, secondary);
        IntPredicate allowed = welcome.or(members::contains);
        List<Integer> unwelcome =
                best.stream().filter(node -> !allowed.test(node)).toList();
        if (best.stream().allMatch(node -> members.contains(node) || unwelcome.contains(node))) {
            return null; // Their stand-ins are seated, and may have been chosen for having more room.
        }
        if (!unwelcome.isEmpty()) {
            best = view.placement(demand).replace(state.cell(), primary, secondary, best, unwelcome, allowed);
        }
        Plan plan = needs.plan(state, inTheOrderOf(members, best), List.of(), false);
        List<Integer> held = needs.nodes(SeatHealth.HELD);
        if (plan.nodes().equals(members)
                || held.stream().anyMatch(node -> isIn(node, primary) || isIn(node, secondary))) {
            return null;
        }
        // Silent members are left behind only for a better shape, as when a copy has left their rack.
        return held.isEmpty() || view.placement(demand).isBetter(primary, secondary, plan.nodes(), members)
                ? plan
                : null;
    }

    /** Moves one seat out of a place that could take the quorum with it, if there is one. */
    private @Nullable Plan outOfAMajority(CellState state, ClusterView view, IntPredicate welcome) {
        List<Integer> members = state.membership().nodes();
        for (int member : view.placement(demand).inAMajority(primary(state), members)) {
            Plan plan = without(member, state, view, welcome);
            if (plan != null
                    && view.placement(demand).lessensAMajority(primary(state), members, plan.nodes())
                    && isRiskier(state, view, members, plan.nodes())) {
                return plan;
            }
        }
        return null;
    }

    /** Replaces one member of a whole cell, if some welcome node can without a new majority in one place. */
    public @Nullable Plan without(int member, CellState state, ClusterView view, IntPredicate welcome) {
        var needs = new RepairNeed(state, fills.in(state), view);
        if (needs.nodes(SeatHealth.HEALTHY).size() < Seat.PER_CELL) {
            return null;
        }
        List<Integer> members = state.membership().nodes();
        List<Integer> nodes = view.placement(demand)
                .replace(
                        state.cell(),
                        primary(state),
                        secondary(state),
                        members,
                        List.of(member),
                        welcome.and(node -> node != member));
        // Room to grow is not worth a failover: a full member still votes, and its labels spread the cell.
        boolean worse = isRiskier(state, view, nodes, members);
        return nodes.equals(members) || worse ? null : needs.plan(state, nodes, List.of(), false);
    }

    public boolean isRiskier(CellState state, ClusterView view, List<Integer> these, List<Integer> those) {
        return view.placement(demand).isRiskier(primary(state), secondary(state), these, those);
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
