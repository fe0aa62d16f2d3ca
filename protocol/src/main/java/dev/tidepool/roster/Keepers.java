package dev.tidepool.roster;

import dev.tidepool.topology.NodeInfo;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * The nodes on which a new server is confirmed, and which must deny one before it is called unknown. They depend on
 * nobody's seeds. See journal/bugs/added-server-refused-across-cut.md.
 */
public final class Keepers {
    private Keepers() {}

    public static List<Integer> of(List<NodeInfo> nodes) {
        return Upload.order(List.of(), nodes).stream()
                .limit(Upload.MAX_NODES_TRIED)
                .toList();
    }

    /** With the seeds in front, as other changes, and those of earlier releases, are confirmed there. */
    static List<Integer> after(List<Integer> seeds, List<NodeInfo> nodes) {
        var all = new LinkedHashSet<>(seeds);
        all.addAll(of(nodes));
        return List.copyOf(all);
    }
}
