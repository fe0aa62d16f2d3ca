package dev.tidepool.server;

import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.TimeOfDay;
import dev.tidepool.node.Node;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import java.util.List;

/**
 * Settles where a seed is, if the cluster file and the stored roster disagree at a start. Either may be the stale one: the
 * roster if all nodes have moved, the file if nobody copied it around. So the two take turns until one answers.
 */
final class SeedAddresses {
    private static final long TURN_NS = 2 * Scheduler.SECOND;

    private SeedAddresses() {}

    static void settle(Node node, List<ClusterFile.Seed> seeds, AddressBook addresses) {
        for (ClusterFile.Seed seed : seeds) {
            NodeInfo stored = node.roster().view().node(seed.id());
            if (stored != null
                    && seed.id() != node.roster().self().id()
                    && !stored.address().equals(seed.address())) {
                node.rpc().scheduler().soon(() -> take(node, addresses, stored, stored.address(), seed.address()));
            }
        }
    }

    private static void take(Node node, AddressBook addresses, NodeInfo stored, String address, String other) {
        if (!stored.equals(node.roster().view().node(stored.id()))) {
            return; // The seed has announced its address meanwhile.
        }
        addresses.put(stored.id(), address);
        node.rpc().ask(List.of(stored.id()), TimeOfDay.METHOD, Priority.HEARTBEAT, Nothing.NOTHING, TURN_NS, answer -> {
            if (answer == null) {
                take(node, addresses, stored, other, address);
            }
        });
    }
}
