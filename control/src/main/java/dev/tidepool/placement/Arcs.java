package dev.tidepool.placement;

import java.util.Arrays;
import java.util.List;

/** Where a fleet's nodes lie in their {@link Bands}, and how that ranks them for a cell. */
final class Arcs {
    /** A node takes over from those within so many arcs of its own. With 3, a dead machine's neighbours got too many seats. */
    private static final int REACH = 6;

    private final Fleet fleet;
    private final boolean[] rackHasRing;

    /** By node: the middle of its arc, and the size of its ring, which is 0 if it has no arc. */
    private final double[] middle;

    private final int[] ringSize;

    /** A node that has left the rack of most of its ring has no arc. */
    Arcs(Fleet fleet, Bands bands) {
        this.fleet = fleet;
        rackHasRing = new boolean[fleet.racks()];
        middle = new double[fleet.idOfNode.length];
        ringSize = new int[middle.length];
        for (List<Integer> ring : bands.rings()) {
            int[] nodes = ring.stream().mapToInt(fleet::node).toArray();
            int[] inRack = new int[fleet.racks()];
            Arrays.stream(nodes).filter(node -> node != Fleet.NONE).forEach(node -> inRack[fleet.rackOfNode[node]]++);
            for (int at = 0; at < nodes.length; at++) {
                int node = nodes[at];
                if (node != Fleet.NONE && 2 * inRack[fleet.rackOfNode[node]] > nodes.length) {
                    middle[node] = at + 0.5;
                    ringSize[node] = nodes.length;
                    rackHasRing[fleet.rackOfNode[node]] = true;
                }
            }
        }
    }

    /**
     * First come the nodes at the spot and those with no arc, then those within reach, and then the rest. Raising a
     * fraction to the power 1 / w gives it the weight w in a draw.
     *
     * @param spot from 0 to 1
     * @param hash of the cell and the node
     */
    long score(int node, double spot, long hash, Homes homes) {
        int rack = fleet.rackOfNode[node];
        int size = ringSize[node];
        if (size == 0) {
            // It draws for every cell, for an equal share. A copy's rack gives two seats, so there it needs less
            // weight.
            double root = Math.sqrt(0.5 + hash * 0x1p-64);
            return first(homes.hasRack(rack) && rackHasRing[rack] ? root * Math.sqrt(root) : root);
        }
        double lap = size / (homes.kind() == Homes.Kind.ONE_RACK && homes.hasRack(rack) ? 4.0 : 2.0);
        double laps = (middle[node] - spot * size / 2) / lap;
        double arcsAway = Math.abs(laps - Math.rint(laps)) * lap;
        if (arcsAway >= 0.5) {
            return (arcsAway < 0.5 + REACH ? 0 : Long.MIN_VALUE) + (hash >>> 2);
        }
        // Every ring has two such nodes, so each draws for half of it.
        return first(Math.pow(Draw.fraction(Draw.mix(hash)), 1.0 / size));
    }

    private static long first(double fraction) {
        return (1L << 62) + (long) (fraction * 0x1p61);
    }
}
