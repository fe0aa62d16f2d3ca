package dev.tidepool.roster;

import dev.tidepool.topology.NodeInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Says why a roster cannot take more nodes or servers, or returns null. Labels are never a reason. */
final class Conflicts {
    private Conflicts() {}

    static @Nullable String ofNodes(RosterView view, List<NodeInfo> nodes) {
        var added = new HashMap<Integer, NodeInfo>();
        for (NodeInfo node : nodes) {
            NodeInfo holder = added.getOrDefault(node.id(), view.node(node.id()));
            if (holder == null) {
                added.put(node.id(), node);
            } else if (!holder.name().equals(node.name())) {
                return "the node names " + holder.name() + " and " + node.name() + " give the same id; rename "
                        + node.name();
            }
        }
        int count = view.nodeIds().size() + added.size();
        return added.isEmpty() || count <= RosterView.MAX_NODES
                ? null
                : "a cluster can have " + RosterView.MAX_NODES + " nodes, not " + count;
    }

    /** Hosts and peers would be sent to the wrong server's blocks. A removed server's address is free. */
    static @Nullable String ofAddresses(RosterView view, Map<String, String> addresses) {
        if (addresses.isEmpty()) {
            return null;
        }
        var owners = new HashMap<String, String>();
        view.forEachServer((name, site) -> {
            String address = addresses.containsKey(name) ? null : view.address(name);
            if (address != null) {
                owners.put(address.toLowerCase(Locale.ROOT), name);
            }
        });
        for (var wanted : addresses.entrySet()) {
            String owner = owners.put(wanted.getValue().toLowerCase(Locale.ROOT), wanted.getKey());
            if (owner != null) {
                return "the servers " + owner + " and " + wanted.getKey() + " would have one supervisor, at "
                        + wanted.getValue() + "; give one another address, or remove " + owner + " first";
            }
        }
        return null;
    }

    static @Nullable String ofServers(RosterView view, Collection<String> servers) {
        if (view.missingServers(servers).isEmpty()) {
            return null;
        }
        var all = new HashSet<>(servers);
        view.forEachServer((name, site) -> all.add(name));
        return all.size() <= RosterView.MAX_SERVERS
                ? null
                : "a cluster can have no more than " + RosterView.MAX_SERVERS + " storage servers";
    }
}
