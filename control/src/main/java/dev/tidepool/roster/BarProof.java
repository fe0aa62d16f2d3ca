package dev.tidepool.roster;

import dev.tidepool.cell.Seat;
import java.util.HashSet;
import java.util.Set;

/**
 * Whether a bar or a revocation that none of some rosters has can have succeeded. Any number of nodes may have started on disks that lack
 * it, so a node speaks for the cluster only once it has ended a {@link BarCheck} in its present run. See
 * journal/proof-of-no-bar.md.
 */
public final class BarProof {
    /** The smallest cluster must be able to check with a node dead. */
    private static final int FEWEST_UNCHECKED = Seat.PER_CELL - 1;

    private final Set<Integer> merged = new HashSet<>();
    private final Set<Integer> checked = new HashSet<>();

    public void add(int node, boolean hasChecked) {
        merged.add(node);
        if (hasChecked) {
            checked.add(node);
        }
    }

    void addAll(BarProof other) {
        merged.addAll(other.merged);
        checked.addAll(other.checked);
    }

    boolean gainsBy(int node, boolean hasChecked) {
        return !(hasChecked ? checked : merged).contains(node);
    }

    int size() {
        return merged.size();
    }

    /** After a power cut no node has checked, and it takes most of the cluster. */
    public boolean holdsAmong(int nodes) {
        return checked.size() > RosterEditor.MOST_MISSED || merged.size() >= Math.max(FEWEST_UNCHECKED, nodes / 2 + 1);
    }
}
