package dev.tidepool.server;

import dev.tidepool.node.Node;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.AddressTrial;
import dev.tidepool.transport.ClusterFile;
import java.util.List;

/** Has a node try both addresses of each seed on which its cluster file and its stored roster disagree. */
final class SeedAddresses {
    private SeedAddresses() {}

    static void settle(Node node, List<ClusterFile.Seed> seeds, AddressBook addresses) {
        RosterView roster = node.roster().view();
        for (ClusterFile.Seed seed : seeds) {
            NodeInfo stored = roster.node(seed.id());
            if (stored != null && seed.id() != node.roster().self().id()) {
                new AddressTrial(node.rpc(), addresses, seed.id(), () -> !stored.equals(roster.node(seed.id())))
                        .start(stored.address(), seed.address());
            }
        }
    }
}
