package dev.tidepool.roster;

import dev.tidepool.cell.Seat;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Whether a node's roster has what every node saved before this one started. Its disk may be an old copy. */
public final class Freshness {
    /** It must have been level with this many peers since its start. A cell's four members have that many. */
    public static final int PEERS = Seat.MAJORITY - 1;

    private final int self;
    private final RosterView view;
    private final Set<Integer> level = new HashSet<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private boolean current;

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

    boolean awaits(int peer) {
        return !current && !level.contains(peer);
    }

    void levelWith(int peer) {
        if (!current && level.add(peer) && level.size() >= PEERS) {
            // A machine's nodes are rolled back together. Three nodes elsewhere may be down, and a small cluster has
            // few more.
            long elsewhere = view.nodeIds().stream().filter(this::isElsewhere).count();
            current = level.stream().filter(this::isElsewhere).count() >= Math.min(PEERS, elsewhere - PEERS);
            if (current) {
                listeners.forEach(Runnable::run);
            }
        }
    }

    private boolean isElsewhere(int peer) {
        NodeInfo own = view.node(self);
        NodeInfo other = view.node(peer);
        return own != null && other != null && !own.machine().equals(other.machine());
    }
}
