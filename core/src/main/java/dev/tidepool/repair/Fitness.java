package dev.tidepool.repair;

import dev.tidepool.cell.Seat;
import dev.tidepool.health.NodeState;
import dev.tidepool.placement.Placement;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one node believed of all nodes at one moment. It never changes, so a pass over the cells sees one world. */
final class Fitness {
    static final Fitness UNKNOWN = of(List.of(), false);

    /** In ascending order. A pass looks up seven for each row, so these need no boxed key. */
    private final int[] ids;

    private final Belief[] beliefs;
    private final int usableCount;
    private final boolean cutOff;
    private @Nullable Placement placement;

    /** The incarnation is 0 until the node has announced one. */
    record Belief(NodeInfo info, NodeState state, boolean draining, int incarnation) {
        boolean usable() {
            return state == NodeState.UP && !draining;
        }
    }

    enum Condition {
        HEALTHY,
        /** Healthy, but on a node that is being emptied. */
        DRAINING,
        /** Of an earlier incarnation of a node that is up: suspect, or lost with its disk. */
        STALE,
        HELD,
        DOWN
    }

    /** What was believed of a node, if it was known, and what is now. */
    private record Change(@Nullable Belief before, Belief after) {
        boolean worsens() {
            return before == null || (before.state() == NodeState.UP && !staysUp());
        }

        boolean isReturn() {
            return after.state() == NodeState.UP && !staysUp();
        }

        /** Nothing is repaired for a node that is only held, nor when it returns as it was. */
        boolean callsForSwaps() {
            return before == null
                    || before.state() == NodeState.DOWN
                    || after.state() == NodeState.DOWN
                    || before.incarnation() != after.incarnation()
                    || before.draining() != after.draining();
        }

        boolean altersUsable() {
            boolean wasUsable = before != null && before.usable();
            boolean relabelled = before != null && !before.info().equals(after.info());
            return wasUsable != after.usable() || (wasUsable && relabelled);
        }

        private boolean staysUp() {
            return before != null
                    && before.state() == NodeState.UP
                    && after.state() == NodeState.UP
                    && before.incarnation() == after.incarnation();
        }
    }

    private Fitness(int[] ids, Belief[] beliefs, int usableCount, boolean cutOff) {
        this.ids = ids;
        this.beliefs = beliefs;
        this.usableCount = usableCount;
        this.cutOff = cutOff;
    }

    /** The beliefs must be in order of id. */
    static Fitness of(List<Belief> beliefs, boolean cutOff) {
        return new Fitness(
                beliefs.stream().mapToInt(belief -> belief.info().id()).toArray(),
                beliefs.toArray(Belief[]::new),
                (int) beliefs.stream().filter(Belief::usable).count(),
                cutOff);
    }

    /** With new beliefs of some known nodes, whose labels are the same. All that is known of the others is shared. */
    Fitness with(List<Belief> news) {
        Belief[] next = beliefs.clone();
        var usableById = new HashMap<Integer, Boolean>();
        int count = usableCount;
        for (Belief belief : news) {
            int at = Arrays.binarySearch(ids, belief.info().id());
            count += Boolean.compare(belief.usable(), next[at].usable());
            usableById.put(ids[at], belief.usable());
            next[at] = belief;
        }
        var fitness = new Fitness(ids, next, count, cutOff);
        fitness.placement = placement == null ? null : placement.with(usableById);
        return fitness;
    }

    Condition of(Seat seat) {
        Belief belief = beliefIn(seat.node());
        if (belief == null || belief.state() == NodeState.HELD) {
            return Condition.HELD;
        }
        if (belief.state() == NodeState.DOWN) {
            return Condition.DOWN;
        }
        if (belief.incarnation() != 0 && belief.incarnation() != seat.incarnation()) {
            return Condition.STALE;
        }
        return belief.draining() ? Condition.DRAINING : Condition.HEALTHY;
    }

    boolean isUsable(int node) {
        Belief belief = beliefIn(node);
        return belief != null && belief.usable();
    }

    boolean isUp(int node) {
        Belief belief = beliefIn(node);
        return belief != null && belief.state() == NodeState.UP;
    }

    /** The nodes whose seats were healthy by the earlier beliefs, and may not be by these. */
    long worsenedSince(Fitness earlier) {
        return changesSince(earlier).stream().filter(Change::worsens).count();
    }

    boolean callsForSwapsSince(Fitness earlier) {
        return changesSince(earlier).stream().anyMatch(Change::callsForSwaps);
    }

    /** Whether some nodes that were up are now held, and nothing else has changed. */
    boolean onlyHoldsMoreThan(Fitness earlier) {
        List<Change> changes = changesSince(earlier);
        return cutOff == earlier.cutOff
                && !changes.isEmpty()
                && changes.stream().allMatch(change -> change.worsens() && !change.callsForSwaps());
    }

    /** The nodes that are up, and by the earlier beliefs were not, or were in another incarnation. */
    List<Integer> returnedSince(Fitness earlier) {
        return changesSince(earlier).stream()
                .filter(Change::isReturn)
                .map(change -> change.after().info().id())
                .toList();
    }

    /** 0 if none is known. */
    int incarnation(int node) {
        Belief belief = beliefIn(node);
        return belief == null ? 0 : belief.incarnation();
    }

    /** How many nodes may be given seats. */
    int usableCount() {
        return usableCount;
    }

    boolean sameUsableAs(Fitness earlier) {
        return changesSince(earlier).stream().noneMatch(Change::altersUsable);
    }

    boolean cutOff() {
        return cutOff;
    }

    boolean sameAs(Fitness earlier) {
        return cutOff == earlier.cutOff && changesSince(earlier).isEmpty();
    }

    Placement placement() {
        if (placement == null) {
            placement = new Placement(Arrays.stream(beliefs).map(Belief::info).toList(), node -> isUsable(node.id()));
        }
        return placement;
    }

    /** No node is ever forgotten, so these are all the differences. */
    private List<Change> changesSince(Fitness earlier) {
        var changes = new ArrayList<Change>();
        for (int at = 0; at < ids.length; at++) {
            Belief before = ids == earlier.ids ? earlier.beliefs[at] : earlier.beliefIn(ids[at]);
            if (!Objects.equals(beliefs[at], before)) {
                changes.add(new Change(before, beliefs[at]));
            }
        }
        return changes;
    }

    private @Nullable Belief beliefIn(int node) {
        int at = Arrays.binarySearch(ids, node);
        return at < 0 ? null : beliefs[at];
    }
}
