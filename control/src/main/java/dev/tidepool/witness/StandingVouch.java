package dev.tidepool.witness;

import dev.tidepool.cell.Seat;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An operator's word that no disk of the cluster is ever restored or cloned. With it a rebooted seat counts in full, so a
 * cell with exactly four members commits after a power cut. It is off by default, because one disk that is rolled back
 * could then give an epoch two primaries. Turn it on only where nothing takes snapshots of the nodes' disks. See
 * journal/five-until-renewed.md.
 */
public final class StandingVouch {
    /**
     * A disk's own copy of the setting may be as old as the disk, so a node believes it only once it has been level with
     * this many peers since its start. A cell's four members have that many. Taking the vouch back holds if fewer missed it.
     */
    public static final int PEERS = Seat.MAJORITY - 1;

    private static final String SETTING = "disks.vouched";

    private final int self;
    private final RosterView view;
    private final Consumer<Boolean> follower;
    private final Set<Integer> level = new HashSet<>();
    private boolean current;
    private boolean applies;

    private StandingVouch(int self, RosterView view, Consumer<Boolean> follower) {
        this.self = self;
        this.view = view;
        this.follower = follower;
    }

    /** Tells the follower whenever the vouch begins or ceases to apply to this node. At a start it does not. */
    static void follow(int self, Roster roster, Consumer<Boolean> follower) {
        var vouch = new StandingVouch(self, roster.view(), follower);
        roster.gossip().onLevel(vouch::levelWith);
        roster.view().listen(new RosterListener() {
            @Override
            public void settingChanged(String name) {
                if (name.equals(SETTING)) {
                    vouch.review();
                }
            }
        });
    }

    public static boolean isGiven(RosterView view) {
        return Boolean.parseBoolean(view.setting(SETTING));
    }

    public static RosterChange change(boolean given) {
        return new RosterChange().enforce(SETTING, Boolean.toString(given));
    }

    private void levelWith(int peer) {
        if (!current && level.add(peer) && level.size() >= PEERS) {
            // A machine's nodes are rolled back together. Three nodes elsewhere may be down, and a small cluster has
            // few more.
            long elsewhere = view.nodeIds().stream().filter(this::isElsewhere).count();
            current = level.stream().filter(this::isElsewhere).count() >= Math.min(PEERS, elsewhere - PEERS);
            review();
        }
    }

    private boolean isElsewhere(int peer) {
        NodeInfo own = view.node(self);
        NodeInfo other = view.node(peer);
        return own != null && other != null && !own.machine().equals(other.machine());
    }

    private void review() {
        if (applies != (current && isGiven(view))) {
            applies = !applies;
            follower.accept(applies);
        }
    }
}
