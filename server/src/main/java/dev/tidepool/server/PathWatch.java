package dev.tidepool.server;

import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.Fact;
import dev.tidepool.node.Node;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.PathProbe;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Tries a full datagram on one random node after another, since heartbeats are too small to show that a path drops those. */
final class PathWatch {
    private static final long EVERY_NS = 10 * Scheduler.SECOND;

    private final Node node;
    private final Logger log;

    /** It is tried again until it passes. */
    private @Nullable Integer narrow;

    private PathWatch(Node node, Logger log) {
        this.node = node;
        this.log = log;
    }

    static void follow(Node node, Logger log) {
        var watch = new PathWatch(node, log);
        node.inspection().report(Fact.NARROW_PATH, () -> watch.narrow);
        node.rpc().scheduler().after(EVERY_NS, watch::probe);
    }

    private void probe() {
        node.rpc().scheduler().after(EVERY_NS, this::probe);
        RosterView roster = node.roster().view();
        List<Integer> peers =
                node.roster().ready() ? roster.nodeIds() : node.roster().seeds();
        if (peers.isEmpty()) {
            return;
        }
        int peer = narrow != null ? narrow : peers.get(node.rpc().random().nextInt(peers.size()));
        PathProbe.dropsLargeDatagrams(node.rpc(), peer, drops -> {
            if (drops && narrow == null) {
                var info = roster.node(peer);
                log.warn(
                        "The path to {} drops large datagrams. {}",
                        info == null ? "a seed" : info.name(),
                        PathProbe.REMEDY);
            }
            narrow = drops ? peer : null;
        });
    }
}
