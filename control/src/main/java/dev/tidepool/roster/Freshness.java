package dev.tidepool.roster;

import dev.tidepool.cell.Seat;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Whether a node's roster has what every node saved before this one started. Its disk may be an old copy. */
public final class Freshness {
    /** It must have been level with this many peers since its start. */
    public static final int PEERS = Seat.MAJORITY - 1;

    private final int self;
    private final RosterView view;
    private final Set<Integer> level = new HashSet<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private final List<Runnable> crossCheckListeners = new ArrayList<>();
    private boolean current;
    private boolean crossChecked;

    Freshness(int self, RosterView view) {
        this.self = self;
        this.view = view;
    }

    public boolean isCurrent() {
        return current;
    }

    public void onCurrent(Runnable listener) {
        listeners.add(listener);
    }

    /**
     * Whether it has been level with {@link #PEERS} peers, not all on its own machine. That is less than being current.
     * It rules out only the changes that fewer than {@link #peersElsewhere} nodes missed.
     */
    public boolean isCrossChecked() {
        return crossChecked;
    }

    public void onCrossChecked(Runnable listener) {
        crossCheckListeners.add(listener);
    }

    /** The fewest nodes of other machines that any cross-checked node has been level with. */
    public static int peersElsewhere(List<NodeInfo> nodes) {
        var byMachine = new HashMap<String, Integer>();
        nodes.forEach(node -> byMachine.merge(node.machine(), 1, Integer::sum));
        int mostNeighbours = byMachine.values().stream().max(Integer::compare).orElse(1) - 1;
        return Math.max(1, PEERS - mostNeighbours);
    }

    boolean awaits(int peer) {
        return !current && !level.contains(peer);
    }

    void levelWith(int peer) {
        if (!current && level.add(peer) && level.size() >= PEERS) {
            current = areEnough(level);
            if (!crossChecked && (current || level.stream().anyMatch(this::isElsewhere))) {
                crossChecked = true;
                crossCheckListeners.forEach(Runnable::run);
            }
            if (current) {
                listeners.forEach(Runnable::run);
            }
        }
    }

    /** A machine's nodes are rolled back together. Three nodes elsewhere may be down, and a small cluster has few more. */
    boolean areEnough(Set<Integer> peers) {
        long elsewhere = view.nodeIds().stream().filter(this::isElsewhere).count();
        return peers.size() >= PEERS
                && peers.stream().filter(this::isElsewhere).count() >= Math.min(PEERS, elsewhere - PEERS);
    }

    private boolean isElsewhere(int peer) {
        NodeInfo own = view.node(self);
        NodeInfo other = view.node(peer);
        return own != null && other != null && !own.machine().equals(other.machine());
    }
}
