package dev.tidepool.roster;

import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A client's list of the nodes, kept fresh in the background so that no failover waits for an address. */
public final class NodeDirectory {
    /** 40,000 storage servers then cost each of 2,800 nodes one small exchange every two seconds. */
    private static final long REFRESH_EVERY_NS = 30 * Scheduler.SECOND;

    /** The least time between fetches, as an unknown id may be one that no node knows. */
    private static final long FETCH_PAUSE_NS = 200 * Scheduler.MS;

    private final Rpc rpc;
    private final RosterReader reader;
    private final List<Runnable> waiting = new ArrayList<>();
    private Scheduler.Timer timer = () -> {};
    private boolean loaded;
    private boolean fetching;
    private boolean wanted;
    private long fetchedAtNs;

    /** The network must know the addresses of the seeds. {@code addressBook} hears of each new or changed node. */
    public NodeDirectory(Rpc rpc, List<Integer> seeds, Consumer<NodeInfo> addressBook) {
        this.rpc = rpc;
        this.reader = new RosterReader(rpc, seeds, Kind.NODE_LIST_GROUPS);
        reader.view().followNodes(addressBook);
    }

    /** Fetches until it has the list, runs the task once, and refreshes from then on. */
    public void start(Runnable onLoaded) {
        if (loaded) {
            onLoaded.run();
        } else {
            waiting.add(onLoaded);
            refresh();
        }
    }

    /** For the members of a rehearsal, which have no roster to fetch. */
    public void assume(NodeInfo node) {
        reader.view().ledger.merge(List.of(new Entry(Kind.NODE.key(node.id()), 1, Kind.encode(node))));
    }

    /** For when the seeds and all known nodes are gone. */
    public void alsoAsk(Supplier<List<Integer>> nodes) {
        reader.alsoAsk(nodes);
    }

    public void followRemovals(IntConsumer follower) {
        reader.view().followRemovals(follower);
    }

    public List<String> removedNodes() {
        return reader.view().removedNodes();
    }

    public boolean loaded() {
        return loaded;
    }

    public @Nullable NodeInfo node(int id) {
        return reader.view().node(id);
    }

    /** What the rack is called now, as in the nodes' labels. */
    public Site renamed(Site written) {
        return reader.view().renamed(written);
    }

    /** The nodes that are not removed, in ascending order. */
    public List<Integer> nodeIds() {
        return reader.view().nodeIds();
    }

    public List<NodeInfo> nodes() {
        return reader.view().nodes();
    }

    /** Says that a location or a seat named this node. If it is unknown, the list is fetched at once. */
    public void met(int node) {
        if (node(node) == null) {
            refresh();
        }
    }

    /** Fetches the list early, unless it is fresh. */
    public void doubt() {
        // A silent cell is far more often slow or cut off than readdressed, and then thousands doubt at once.
        if (!fetching && rpc.scheduler().nowNs() - fetchedAtNs >= RetryPauses.LONGEST_NS) {
            refresh();
        }
    }

    public void refresh() {
        wanted = true;
        if (fetching) {
            return;
        }
        wanted = false;
        fetching = true;
        timer.cancel();
        reader.fetch(Timeouts.USUAL_NS, this::fetched);
    }

    private void fetched(boolean succeeded) {
        // A fetch that met only old addresses makes the list no fresher, and must not put off the next doubt.
        if (succeeded) {
            fetchedAtNs = rpc.scheduler().nowNs();
        }
        timer = rpc.scheduler().after(FETCH_PAUSE_NS, () -> {
            fetching = false;
            long pauseNs = REFRESH_EVERY_NS / 2 + rpc.random().nextLong(REFRESH_EVERY_NS);
            timer = rpc.scheduler().after(wanted || !loaded ? 0 : pauseNs, this::refresh);
        });
        if (succeeded && !loaded) {
            loaded = true;
            waiting.forEach(Runnable::run);
            waiting.clear();
        }
    }
}
