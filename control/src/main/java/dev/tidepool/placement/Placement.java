package dev.tidepool.placement;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Invariant;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks the nodes of cells. Build a new one when the nodes or their labels change. A site is
 * null where the volume has no such copy, or its server's rack is not known.
 */
public final class Placement {
    private final Fleet fleet;

    /** By the fleet's numbers. */
    private final boolean[] usable;

    private final Demand demand;
    private final Quotas quotas;

    public Placement(Collection<NodeInfo> nodes, Predicate<NodeInfo> usable) {
        this(nodes, usable, Demand.EVEN);
    }

    /** Nodes that are not usable get no new seats, but their labels still count for the seats that they hold. */
    public Placement(Collection<NodeInfo> nodes, Predicate<NodeInfo> usable, Demand demand) {
        fleet = new Fleet(nodes, demand.bands());
        this.usable = new boolean[nodes.size()];
        this.demand = demand;
        nodes.stream().filter(usable).forEach(node -> this.usable[fleet.node(node.id())] = true);
        quotas = new Quotas(fleet, this.usable, demand);
    }

    private Placement(Fleet fleet, boolean[] usable, Demand demand) {
        this.fleet = fleet;
        this.usable = usable;
        this.demand = demand;
        quotas = new Quotas(fleet, usable, demand);
    }

    /** The same nodes, of which some have become usable or unusable. It costs next to nothing for the others. */
    public Placement with(Map<Integer, Boolean> usableById) {
        boolean[] next = usable.clone();
        usableById.forEach((id, isUsable) -> next[fleet.node(id)] = isUsable);
        return new Placement(fleet, next, demand);
    }

    public boolean isFor(Demand other) {
        return demand.equals(other);
    }

    /** Whether there are enough usable nodes for a new cell. */
    public boolean canPlace() {
        return quotas.usableNodes() >= Seat.PER_CELL;
    }

    /** The ids of the best nodes for a volume's cell, whichever copy is the primary. Needs {@link #canPlace}. */
    public List<Integer> place(long cell, @Nullable Site primary, @Nullable Site secondary) {
        Invariant.check(canPlace(), "there are too few usable nodes for a cell");
        var draw = new Draw(
                fleet, usable, quotas, new Shape(fleet, Homes.of(fleet, primary, secondary)), cell, id -> true);
        var ids = new Integer[Seat.PER_CELL];
        for (int seat = 0; seat < ids.length; seat++) {
            ids[seat] = fleet.idOfNode[draw.next()];
        }
        return List.of(ids);
    }

    /** The best nodes for a cell that serves the whole cluster: spread evenly over zones, racks and machines. */
    public List<Integer> spread(long cell) {
        return place(cell, null, null);
    }

    /**
     * The members with those that must go replaced, each in its position, and no other changed. They must not be
     * usable. If replacements run out, the last of them stay. A cell with one known copy keeps its shape.
     * Newcomers come from among the welcome nodes only.
     */
    public List<Integer> replace(
            long cell,
            @Nullable Site primary,
            @Nullable Site secondary,
            List<Integer> members,
            List<Integer> mustGo,
            IntPredicate welcome) {
        Homes homes = homesOf(primary, secondary, members);
        var staying = new ArrayList<>(members);
        staying.removeAll(mustGo);
        var draw = new Draw(fleet, usable, quotas, shapeOf(homes, staying), cell, welcome);
        var replaced = new ArrayList<>(members);
        for (Integer leaving : mustGo) {
            int node = draw.next();
            if (node != Fleet.NONE) {
                replaced.set(members.indexOf(leaving), fleet.idOfNode[node]);
            }
        }
        return replaced;
    }

    /** Whether one set of members suits the copies strictly better than another, by labels alone. */
    public boolean isBetter(
            @Nullable Site primary, @Nullable Site secondary, List<Integer> these, List<Integer> those) {
        Homes homes = Homes.of(fleet, primary, secondary);
        return shapeOf(homes, these).cost() < shapeOf(homes, those).cost();
    }

    /** Whether one set of members lets a rack, zone or machine take the quorum with it where another does not. */
    public boolean isRiskier(
            @Nullable Site primary, @Nullable Site secondary, List<Integer> these, List<Integer> those) {
        Homes homes = homesOf(primary, secondary, those);
        return shapeOf(homes, these).danger() > shapeOf(homes, those).danger();
    }

    /** For a cell with one copy. Its present members say where the other was, as they may have been placed for it. */
    public boolean lessensAMajority(@Nullable Site copy, List<Integer> members, List<Integer> next) {
        Homes homes = homesOf(copy, null, members);
        return shapeOf(homes, next).majorities() < shapeOf(homes, members).majorities();
    }

    /** Whether the copy's zone has none of the members, though a new cell would have some there. */
    public boolean isStranded(long cell, @Nullable Site copy, List<Integer> members) {
        int zone = copy == null ? Fleet.NONE : fleet.zone(copy);
        return zone != Fleet.NONE
                && shapeOf(Homes.NOWHERE, members).inZone[zone] == 0
                && shapeOf(Homes.NOWHERE, place(cell, copy, null)).inZone[zone] > 0;
    }

    /** The members of a cell with one copy that share a rack, zone or machine with too many others. */
    public List<Integer> inAMajority(@Nullable Site copy, List<Integer> members) {
        Homes homes = homesOf(copy, null, members);
        long danger = shapeOf(homes, members).majorities();
        var crowded = new ArrayList<Integer>();
        for (int at = 0; danger > 0 && at < members.size(); at++) {
            var others = new ArrayList<>(members);
            Integer member = others.remove(at);
            if (shapeOf(homes, others).majorities() < danger) {
                crowded.add(member);
            }
        }
        return crowded;
    }

    private Homes homesOf(@Nullable Site primary, @Nullable Site secondary, List<Integer> members) {
        Site only = primary == null ? secondary : secondary == null ? primary : null;
        return only == null ? Homes.of(fleet, primary, secondary) : Homes.inferred(fleet, only, members);
    }

    private Shape shapeOf(Homes homes, List<Integer> members) {
        var shape = new Shape(fleet, homes);
        for (int id : members) {
            int node = fleet.node(id);
            if (node != Fleet.NONE) {
                shape.add(node);
            }
        }
        return shape;
    }
}
