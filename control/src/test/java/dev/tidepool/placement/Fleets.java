package dev.tidepool.placement;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Clusters of the shapes that the tests place cells on. */
final class Fleets {
    static final int ZONES = 3;
    static final int RACKS_PER_ZONE = 22;
    static final int RACKS = ZONES * RACKS_PER_ZONE;

    private Fleets() {}

    /** Racks are dealt to the zones in turn. */
    static Site site(int rack) {
        return new Site("z" + rack % ZONES, "r" + rack);
    }

    static NodeInfo node(int number, Site site, String machine) {
        return new NodeInfo("n" + number, site, machine, "127.0.0.1:" + (10_000 + number));
    }

    /** Nodes dealt to the racks in turn, each on its own machine. */
    static List<NodeInfo> even(int count) {
        var nodes = new ArrayList<NodeInfo>();
        for (int n = 0; n < count; n++) {
            nodes.add(node(n, site(n % RACKS), "m" + n));
        }
        return nodes;
    }

    /** 2,800 nodes, three to a machine, in racks of 10 to 75. */
    static List<NodeInfo> full() {
        var nodes = new ArrayList<NodeInfo>();
        for (int rack = 0; rack < RACKS; rack++) {
            int size = 10 + rack * 29 % RACKS;
            for (int i = 0; i < size && nodes.size() < 2_800; i++) {
                nodes.add(node(nodes.size(), site(rack), "m" + rack + "-" + i / 3));
            }
        }
        return nodes;
    }

    /** The racks of a volume's copies: 80% in two racks of a zone, 15% in two zones, 5% in one rack. */
    static int[] pair(RandomGenerator random) {
        int first = random.nextInt(RACKS);
        int kind = random.nextInt(100);
        int step = kind < 80
                ? ZONES * random.nextInt(1, RACKS_PER_ZONE)
                : kind < 95 ? ZONES * random.nextInt(RACKS_PER_ZONE) + random.nextInt(1, ZONES) : 0;
        return new int[] {first, (first + step) % RACKS};
    }
}
