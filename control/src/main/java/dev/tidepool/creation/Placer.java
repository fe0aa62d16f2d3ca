package dev.tidepool.creation;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.limits.Pressure;
import dev.tidepool.limits.Shortages;
import dev.tidepool.placement.Demand;
import dev.tidepool.placement.Placement;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Site;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Placement by a copy of the roster, avoiding for a while the nodes that have not answered, refuse seats, are full or are outdated. */
final class Placer {

    private final RosterView roster;
    private final Scheduler scheduler;
    private final Shortages shortages;
    private final Set<Integer> silent = new HashSet<>();
    private Placement ideal;
    private Placement available;
    private long builtAtChange;
    private boolean ranShort;

    Placer(RosterView roster, Rpc rpc) {
        this.roster = roster;
        this.scheduler = rpc.scheduler();
        this.shortages = rpc.shortages();
        ideal = build(Set.of());
        available = ideal;
        builtAtChange = roster.nodeChanges();
    }

    boolean canPlace() {
        if (builtAtChange != roster.nodeChanges()) {
            builtAtChange = roster.nodeChanges();
            ideal = build(Set.of());
            available = build(silent);
        }
        return ideal.canPlace();
    }

    /** Needs {@link #canPlace}. Unfit nodes remain only where there is no other. */
    List<Integer> place(long cell, @Nullable Site primary, @Nullable Site secondary) {
        return replaceUnfit(cell, primary, secondary, ideal.place(cell, primary, secondary), this::isFit);
    }

    /** For a cell that has no copies to be near. */
    List<Integer> spread(long cell) {
        return replaceUnfit(cell, null, null, ideal.spread(cell), this::isFit);
    }

    List<Integer> replaceUnfit(
            long cell, @Nullable Site primary, @Nullable Site secondary, List<Integer> nodes, IntPredicate fit) {
        List<Integer> mustGo = nodes.stream().filter(node -> !fit.test(node)).toList();
        return mustGo.isEmpty() ? nodes : available.replace(cell, primary, secondary, nodes, mustGo, fit);
    }

    boolean isFit(int node) {
        return isUp(node) && shortages.hasRoom(node);
    }

    /** A shortage from before that time may have ended. */
    boolean mayBeFit(int node, long sinceNs) {
        return isUp(node) && !shortages.saidFullAfter(node, sinceNs);
    }

    /** An outdated node answers offers, but the others count it as down. */
    private boolean isUp(int node) {
        return !silent.contains(node) && !roster.outdated(node);
    }

    /** Whether a node that is given up would leave too few, as it is or as the last pardon found. */
    boolean hasNoSpare() {
        return ranShort || countFit() <= Seat.PER_CELL;
    }

    private long countFit() {
        return roster.nodeIds().stream()
                .filter(node -> roster.role(node) == NodeRole.ACTIVE && isFit(node))
                .count();
    }

    /** Whether so many nodes are full that no cell can be placed. */
    boolean isFull() {
        return anyFull(roster.nodeIds())
                && roster.nodeIds().stream()
                                .filter(node -> roster.role(node) == NodeRole.ACTIVE && shortages.hasRoom(node))
                                .count()
                        < Seat.PER_CELL;
    }

    private boolean anyFull(List<Integer> nodes) {
        return shortages.worstAmong(nodes).atLeast(Pressure.FULL);
    }

    void avoid(int node) {
        if (silent.add(node)) {
            available = build(silent);
            scheduler.after(Pauses.SHUN_NS, () -> {
                silent.remove(node);
                ranShort = false;
                available = build(silent);
            });
        }
    }

    /** After a failure. The silence of a whole cell may have been this party's own. Fewer are pardoned only if needed. */
    void pardon() {
        ranShort |= countFit() < Seat.PER_CELL;
        if (silent.size() >= Seat.PER_CELL || countFit() < Seat.PER_CELL) {
            silent.clear();
            available = ideal;
        }
    }

    private Placement build(Set<Integer> avoided) {
        return new Placement(
                roster.nodes(),
                node -> roster.role(node.id()) == NodeRole.ACTIVE && !avoided.contains(node.id()),
                Demand.of(roster));
    }
}
