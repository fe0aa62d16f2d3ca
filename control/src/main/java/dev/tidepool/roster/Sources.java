package dev.tidepool.roster;

import java.util.HashSet;
import java.util.Set;

/** Nodes whose rosters have been merged. A bar may miss three nodes, and one more may lose it by going back to an old disk. */
public final class Sources {
    private final Set<Integer> all = new HashSet<>();
    private final Set<Integer> unforgetting = new HashSet<>();

    public void add(int node, boolean forgotNothing) {
        all.add(node);
        if (forgotNothing) {
            unforgetting.add(node);
        }
    }

    boolean countsInFull(int node) {
        return unforgetting.contains(node);
    }

    public boolean haveEveryBar() {
        return unforgetting.size() > RosterEditor.MOST_MISSED || all.size() > RosterEditor.MOST_MISSED + 1;
    }
}
