package dev.tidepool.health;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The nodes in an order that spreads each zone, rack and machine evenly. So neighbours seldom fail together, and any
 * short run of the ring is a fair sample of the cluster.
 */
final class Ring {
    private final List<NodeInfo> order;
    private final Map<Site, Integer> rackSizes = new HashMap<>();
    private final Map<String, Integer> zoneSizes = new HashMap<>();

    Ring(List<NodeInfo> nodes) {
        order = spread(
                nodes,
                node -> node.site().zone(),
                zone -> spread(
                        zone,
                        node -> node.site().rack(),
                        rack -> spread(rack, NodeInfo::machine, Function.identity())));
        for (NodeInfo node : nodes) {
            rackSizes.merge(node.site(), 1, Integer::sum);
            zoneSizes.merge(node.site().zone(), 1, Integer::sum);
        }
    }

    int size() {
        return order.size();
    }

    int rackSize(Site rack) {
        return rackSizes.getOrDefault(rack, 0);
    }

    int zoneSize(String zone) {
        return zoneSizes.getOrDefault(zone, 0);
    }

    /** -1 if the node is not a member. */
    int position(NodeInfo node) {
        return order.indexOf(node);
    }

    /** The first nodes after a position that pass the filter, going round once at most. */
    List<NodeInfo> after(int position, int count, Predicate<NodeInfo> filter) {
        var found = new ArrayList<NodeInfo>(count);
        for (int step = 1; step <= order.size() && found.size() < count; step++) {
            NodeInfo node = order.get((position + step) % order.size());
            if (filter.test(node)) {
                found.add(node);
            }
        }
        return found;
    }

    private static List<NodeInfo> spread(
            List<NodeInfo> nodes, Function<NodeInfo, String> label, Function<List<NodeInfo>, List<NodeInfo>> arrange) {
        var groups = new TreeMap<String, List<NodeInfo>>();
        nodes.forEach(node -> groups.computeIfAbsent(label.apply(node), unused -> new ArrayList<>())
                .add(node));
        var spots = new ArrayList<Spot>(nodes.size());
        int groupsDone = 0;
        for (List<NodeInfo> group : groups.values()) {
            double offset = (groupsDone++ + 0.5) / groups.size();
            List<NodeInfo> arranged = arrange.apply(group);
            for (int i = 0; i < arranged.size(); i++) {
                spots.add(new Spot((i + offset) / arranged.size(), arranged.get(i)));
            }
        }
        spots.sort(Comparator.comparingDouble(Spot::share));
        return spots.stream().map(Spot::node).toList();
    }

    private record Spot(double share, NodeInfo node) {}
}
