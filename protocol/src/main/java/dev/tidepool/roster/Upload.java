package dev.tidepool.roster;

import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Topic;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends entries to several nodes at once, page by page, and replaces a node that stops answering by the next. */
final class Upload {
    /** So that a change outlives any three disks, like a write to a cell. */
    static final int COPIES = 4;

    /** Bounds the wait when most of the cluster is unreachable: 16 timeouts in a row. */
    static final int MAX_NODES_TRIED = 64;

    /** A page waits for a sync, so a whole roster of some 200 pages goes several at a time. */
    private static final int PAGES_IN_FLIGHT = 4;

    private final Rpc rpc;
    private final List<RosterMethods.Save> pages = new ArrayList<>();
    private final Iterator<Integer> candidates;
    private final int needed;
    private final List<Entry> newer = new ArrayList<>();
    private final List<Integer> savedOn = new ArrayList<>();
    private Runnable done = () -> {};
    private int running;
    private boolean onlyKnown;

    Upload(Rpc rpc, List<Entry> entries, boolean founds, List<Integer> nodes) {
        this.rpc = rpc;
        this.candidates = nodes.stream().limit(MAX_NODES_TRIED).iterator();
        this.needed = Math.min(COPIES, nodes.size());
        int first = 0;
        int bytes = 0;
        for (int next = 0; next < entries.size(); next++) {
            bytes += entries.get(next).sizeBytes();
            if (bytes >= Topic.PAGE_BYTES) {
                pages.add(new RosterMethods.Save(false, entries.subList(first, next + 1)));
                first = next + 1;
                bytes = 0;
            }
        }
        pages.add(new RosterMethods.Save(founds, entries.subList(first, entries.size())));
    }

    /**
     * Seeds first, since they are known to run, then one node of each rack, then the rest. The order is fixed, so the
     * next editor meets this change even if the copy that it fetched was stale.
     */
    static List<Integer> order(List<Integer> seeds, List<NodeInfo> nodes) {
        var holders = new LinkedHashSet<>(seeds);
        var racks = new HashSet<Site>();
        nodes.stream().filter(node -> racks.add(node.site())).forEach(node -> holders.add(node.id()));
        nodes.forEach(node -> holders.add(node.id()));
        return List.copyOf(holders);
    }

    /** Passes over each node that has just joined, as the others may not know that they must ask it. */
    Upload onlyToKnownNodes() {
        onlyKnown = true;
        return this;
    }

    List<Integer> savedOn() {
        return savedOn;
    }

    void start(Runnable done) {
        this.done = done;
        for (running = 0; running < needed; running++) {
            new Copy(candidates.next()).start();
        }
    }

    /** Entries that some node preferred to those sent. */
    List<Entry> newer() {
        return newer;
    }

    /** Why the entries are not safely stored, or null. */
    @Nullable
    String shortfall() {
        return savedOn.size() >= needed
                ? null
                : "only " + savedOn.size() + " nodes saved the change, and " + needed
                        + " must; it may still take effect, and it is safe to repeat";
    }

    private void ended(boolean saved) {
        if (!saved && candidates.hasNext()) {
            new Copy(candidates.next()).start();
            return;
        }
        if (--running == 0) {
            done.run();
        }
    }

    private final class Copy {
        private final int node;
        private int sent;
        private int saved;
        private boolean failed;

        Copy(int node) {
            this.node = node;
        }

        void start() {
            if (!onlyKnown) {
                sendMore();
                return;
            }
            Consumer<RosterMethods.@Nullable Known> heard = known -> {
                if (known == null) {
                    ended(false);
                } else {
                    sendMore();
                }
            };
            rpc.ask(List.of(node), RosterMethods.IS_KNOWN, Priority.CLIENT, Nothing.NOTHING, Timeouts.USUAL_NS, heard);
        }

        private void sendMore() {
            // The last page may declare the roster whole, so it waits for all the others.
            int last = pages.size() - 1;
            while (sent < last ? sent - saved < PAGES_IN_FLIGHT : sent == last && saved == last) {
                rpc.ask(
                        List.of(node),
                        RosterMethods.SAVE,
                        Priority.CLIENT,
                        pages.get(sent++),
                        Timeouts.USUAL_NS,
                        this::heard);
            }
        }

        private void heard(RosterMethods.@Nullable Saved reply) {
            if (failed) {
                return;
            }
            if (reply == null) {
                failed = true;
                ended(false);
                return;
            }
            newer.addAll(reply.newer());
            if (++saved == pages.size()) {
                savedOn.add(node);
                ended(true);
            } else {
                sendMore();
            }
        }
    }
}
