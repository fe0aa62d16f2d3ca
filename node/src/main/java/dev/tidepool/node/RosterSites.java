package dev.tidepool.node;

import dev.tidepool.anchor.Anchor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import org.jspecify.annotations.Nullable;

/** Tells the anchor where nodes and servers are, by the roster that the node has at hand. */
record RosterSites(RosterView view) implements Anchor.Surroundings {
    @Override
    public @Nullable Site siteOfNode(int node) {
        NodeInfo info = view.node(node);
        return info == null ? null : info.site();
    }

    @Override
    public @Nullable Site siteOfServer(String server) {
        return view.server(server);
    }
}
