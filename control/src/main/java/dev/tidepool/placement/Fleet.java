package dev.tidepool.placement;

import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The nodes, with their labels turned into small numbers. Nodes, machines, racks and zones are each counted from 0. */
final class Fleet {
    /** The number of a node, rack or zone that the fleet does not have. */
    static final int NONE = -1;

    final int[] idOfNode;
    final int[] machineOfNode;
    final int[] rackOfNode;
    final int[] zoneOfRack;
    final int zones;

    /** Nodes are numbered rack by rack: those of rack r are from {@code rackStart[r]} to the next start. */
    final int[] rackStart;

    /** What a node brings to the draw of each cell. */
    final long[] ticketOfNode;

    /** Null with no bands. */
    final @Nullable Arcs arcs;

    private final Map<Integer, Integer> nodeNumbers = new HashMap<>();
    private final Map<Site, Integer> rackNumbers = new HashMap<>();

    /** A zone that is typed in another case must not pass for one that fails by itself. */
    private final Map<String, Integer> zoneNumbers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    Fleet(Collection<NodeInfo> nodes, Bands bands) {
        ToIntFunction<NodeInfo> rackOf = node -> number(rackNumbers, node.site());
        nodes.forEach(node -> number(rackNumbers, node.site()));
        var ordered = new ArrayList<>(nodes);
        ordered.sort(Comparator.comparingInt(rackOf));
        rackStart = new int[rackNumbers.size() + 1];
        ordered.forEach(node -> rackStart[rackOf.applyAsInt(node) + 1]++);
        for (int rack = 1; rack < rackStart.length; rack++) {
            rackStart[rack] += rackStart[rack - 1];
        }

        var machineNumbers = new HashMap<String, Integer>();
        idOfNode = ordered.stream().mapToInt(NodeInfo::id).toArray();
        rackOfNode = ordered.stream().mapToInt(rackOf).toArray();
        machineOfNode = ordered.stream()
                .mapToInt(node -> number(machineNumbers, node.machine()))
                .toArray();
        ticketOfNode =
                ordered.stream().mapToLong(node -> Names.hash(node.name())).toArray();
        zoneOfRack = new int[rackNumbers.size()];
        for (int node = 0; node < ordered.size(); node++) {
            nodeNumbers.put(idOfNode[node], node);
            zoneOfRack[rackOfNode[node]] =
                    number(zoneNumbers, ordered.get(node).site().zone());
        }
        zones = zoneNumbers.size();
        arcs = bands.rings().isEmpty() ? null : new Arcs(this, bands);
    }

    int racks() {
        return zoneOfRack.length;
    }

    int node(int id) {
        return nodeNumbers.getOrDefault(id, NONE);
    }

    int rack(Site site) {
        return rackNumbers.getOrDefault(site, NONE);
    }

    int zone(Site site) {
        return zoneNumbers.getOrDefault(site.zone(), NONE);
    }

    private static <N> int number(Map<N, Integer> numbers, N name) {
        return numbers.computeIfAbsent(name, unused -> numbers.size());
    }
}
