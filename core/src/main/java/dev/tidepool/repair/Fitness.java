package dev.tidepool.repair;

import dev.tidepool.cell.Seat;
import dev.tidepool.health.NodeState;
import dev.tidepool.placement.Placement;
import dev.tidepool.topology.NodeInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one node believed of all nodes at one moment. It never changes, so a pass over the cells sees one world. */
final class Fitness {
    static final Fitness UNKNOWN = new Fitness(Map.of(), false);

    private final Map<Integer, Belief> beliefs;

    /** The beliefs again, in order of id. A pass looks up seven for each row, so these need no boxed key. */
    private final int[] ids;

    private final Belief[] byId;
    private final boolean cutOff;
    private final List<NodeInfo> usable;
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

    Fitness(Map<Integer, Belief> beliefs, boolean cutOff) {
        this.beliefs = beliefs;
        this.cutOff = cutOff;
        ids = beliefs.keySet().stream().mapToInt(id -> id).sorted().toArray();
        byId = Arrays.stream(ids).mapToObj(beliefs::get).toArray(Belief[]::new);
        usable = beliefs.values().stream()
                .filter(Belief::usable)
                .map(Belief::info)
                .toList();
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
        return Arrays.stream(byId)
                .filter(belief -> {
                    Belief before = earlier.beliefIn(belief.info().id());
                    return before == null
                            || (before.state() == NodeState.UP
                                    && (belief.state() != NodeState.UP
                                            || belief.incarnation() != before.incarnation()));
                })
                .count();
    }

    /** The nodes that are up, and by the earlier beliefs were not, or were in another incarnation. */
    List<Integer> returnedSince(Fitness earlier) {
        return Arrays.stream(byId)
                .filter(belief -> belief.state() == NodeState.UP && !earlier.isUpAs(belief))
                .map(belief -> belief.info().id())
                .toList();
    }

    private boolean isUpAs(Belief other) {
        Belief belief = beliefIn(other.info().id());
        return belief != null && belief.state() == NodeState.UP && belief.incarnation() == other.incarnation();
    }

    /** The nodes that may be given seats, in order of id. */
    List<NodeInfo> usable() {
        return usable;
    }

    boolean cutOff() {
        return cutOff;
    }

    boolean sameAs(Fitness other) {
        return cutOff == other.cutOff && beliefs.equals(other.beliefs);
    }

    Placement placement() {
        if (placement == null) {
            placement =
                    new Placement(beliefs.values().stream().map(Belief::info).toList(), node -> isUsable(node.id()));
        }
        return placement;
    }

    private @Nullable Belief beliefIn(int node) {
        int at = Arrays.binarySearch(ids, node);
        return at < 0 ? null : byId[at];
    }
}
