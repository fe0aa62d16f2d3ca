package dev.tidepool.roster;

import dev.tidepool.topology.NodeInfo;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * A list of up to 64 nodes that depends on nobody's seeds. A {@link Reservation} is saved on four of them, so that
 * whoever reads all but three finds it.
 */
public final class Keepers {
    private Keepers() {}

    public static List<Integer> of(List<NodeInfo> nodes) {
        return Upload.order(List.of(), nodes).stream()
                .limit(Upload.MAX_NODES_TRIED)
                .toList();
    }

    /** With the seeds in front, as other changes are confirmed there. */
    static List<Integer> after(List<Integer> seeds, List<NodeInfo> nodes) {
        var all = new LinkedHashSet<>(seeds);
        all.addAll(of(nodes));
        return List.copyOf(all);
    }
}
