package dev.tidepool.cli.losses;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.FaultAction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which nodes run, and which of them can call each other. Slow disks, delays and lossy links are no excuse. */
final class Reach {
    /** A node that has missed five frames is dead, paused or stalled. */
    static final int AWAY_MS = 500;

    private final List<String> names;
    private final int[] ids;
    private final long[] awayAtMs;
    private final BitSet running = new BitSet();
    private final List<Fault> cuts = new ArrayList<>();

    Reach(List<String> names) {
        this.names = names;
        ids = names.stream().mapToInt(NodeInfo::idOf).toArray();
        awayAtMs = new long[names.size()];
        Arrays.fill(awayAtMs, Long.MIN_VALUE);
    }

    String nameOf(int node) {
        return names.get(node);
    }

    int idOf(int node) {
        return ids[node];
    }

    void heard(int node, long atMs) {
        awayAtMs[node] = atMs + AWAY_MS;
    }

    void take(Fault fault) {
        if (fault.action() == FaultAction.HEAL) {
            cuts.clear();
        } else if (fault.action() == FaultAction.CUT && fault.amount() == Fault.ALL_PERCENT) {
            cuts.add(fault);
        }
    }

    /** As of the last {@link #circlesAt}. */
    boolean runs(int node) {
        return running.get(node);
    }

    /** For each node that runs, the nodes that hear it and that it hears. */
    Set<BitSet> circlesAt(long atMs) {
        for (int node = 0; node < names.size(); node++) {
            running.set(node, atMs < awayAtMs[node]);
        }
        var circles = new HashSet<BitSet>();
        running.stream()
                .forEach(caller -> circles.add(running.stream()
                        .filter(node -> !isCut(caller, node) && !isCut(node, caller))
                        .collect(BitSet::new, BitSet::set, BitSet::or)));
        return circles;
    }

    /** A cut spares those that are on both of its sides. */
    private boolean isCut(int from, int to) {
        return cuts.stream().anyMatch(cut -> covers(cut, from, to) && !covers(cut, to, from));
    }

    private static boolean covers(Fault cut, int one, int other) {
        return cut.target().nodes().get(one) && cut.peer().nodes().get(other);
    }
}
