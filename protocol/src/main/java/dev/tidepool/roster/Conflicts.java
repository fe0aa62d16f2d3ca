package dev.tidepool.roster;

import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds what would be wrong with a roster after a change. */
final class Conflicts {
    private final Map<String, String> zoneOfRack = new HashMap<>();
    private final Map<String, String> zoneOfMachine = new HashMap<>();
    private @Nullable String first;
    private int servers;

    private Conflicts() {}

    /** Says what is wrong with adding or relabelling these, or returns null. */
    static @Nullable String find(RosterView view, List<NodeInfo> nodes, Map<String, Site> servers) {
        var conflicts = new Conflicts();
        conflicts.checkNodes(view, nodes);
        view.forEachServer((name, site) -> {
            if (!servers.containsKey(name)) {
                conflicts.checkServer(site);
            }
        });
        servers.values().forEach(conflicts::checkServer);
        return conflicts.first;
    }

    private void checkNodes(RosterView view, List<NodeInfo> added) {
        var members = new TreeMap<Integer, NodeInfo>();
        view.nodes().forEach(node -> members.put(node.id(), node));
        for (NodeInfo node : added) {
            NodeInfo holder = members.getOrDefault(node.id(), view.node(node.id()));
            if (holder != null && !holder.name().equals(node.name())) {
                report("the node names " + holder.name() + " and " + node.name() + " give the same id; rename "
                        + node.name());
            }
            members.put(node.id(), node);
        }
        if (members.size() > RosterView.MAX_NODES) {
            report("a cluster can have " + RosterView.MAX_NODES + " nodes, not " + members.size());
        }
        for (NodeInfo node : members.values()) {
            checkZone("rack", node.site().rack(), node.site(), zoneOfRack);
            checkZone("machine", node.machine(), node.site(), zoneOfMachine);
        }
    }

    private void checkServer(Site site) {
        checkZone("rack", site.rack(), site, zoneOfRack);
        if (++servers == RosterView.MAX_SERVERS + 1) {
            report("a cluster can have no more than " + RosterView.MAX_SERVERS + " storage servers");
        }
    }

    private void checkZone(String what, String name, Site site, Map<String, String> zones) {
        String other = zones.putIfAbsent(name, site.zone());
        if (other != null && !other.equals(site.zone())) {
            report(what + " " + name + " would be in both zone " + other + " and zone " + site.zone() + "; a " + what
                    + "'s name must be unique across zones");
        }
    }

    private void report(String conflict) {
        if (first == null) {
            first = conflict;
        }
    }
}
