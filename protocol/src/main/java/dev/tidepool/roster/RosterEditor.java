package dev.tidepool.roster;

import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Entry;
import dev.tidepool.gossip.Pull;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes an operator's changes. One is confirmed when 4 nodes have synced it, and gossip takes it from there. A change
 * is not atomic: one that is not confirmed may have been made in part, and can safely be made again.
 */
public final class RosterEditor {
    private static final long FETCH_TIMEOUT_NS = 10 * Scheduler.SECOND;

    /** A change is sent again, with higher versions, if a node knows a later one. Only a rival makes that repeat. */
    private static final int MAX_ROUNDS = 5;

    private final Rpc rpc;
    private final RosterReader reader;
    private final Consumer<NodeInfo> addressBook;

    /** The network must know the addresses of the seeds. {@code addressBook} hears of the other nodes. */
    public RosterEditor(Rpc rpc, List<Integer> seeds, Consumer<NodeInfo> addressBook) {
        this.rpc = rpc;
        this.reader = new RosterReader(rpc, seeds);
        this.addressBook = addressBook;
        reader.view().followNodes(addressBook);
    }

    /** The editor's copy, which holds its confirmed changes. */
    public RosterReader reader() {
        return reader;
    }

    /** Changes the roster of a founded cluster. {@code done} hears null, or why the change is not confirmed. */
    public void apply(RosterChange change, Consumer<@Nullable String> done) {
        reader.fetch(FETCH_TIMEOUT_NS, fetched -> {
            if (fetched) {
                write(change, false, 1, done);
            } else {
                done.accept("no node gave its roster: the nodes are unreachable, or the cluster is not founded yet");
            }
        });
    }

    /**
     * Gives a new cluster its first roster, which makes its nodes ready. If a seed has a roster already, this is just
     * {@link #apply}.
     *
     * @param protocol the level that a new cluster starts at, which all its nodes must have
     */
    public void found(RosterChange change, int protocol, Consumer<@Nullable String> done) {
        foundUnlessFounded(0, change, protocol, done);
    }

    private void foundUnlessFounded(int seed, RosterChange change, int protocol, Consumer<@Nullable String> done) {
        if (seed == reader.seeds().size()) {
            write(change.raiseProtocol(protocol), true, 1, done);
            return;
        }
        reader.fetchFrom(reader.seeds().get(seed), result -> {
            if (result == Pull.Result.LEVEL) {
                write(change, false, 1, done);
            } else {
                foundUnlessFounded(seed + 1, change, protocol, done);
            }
        });
    }

    private void write(RosterChange change, boolean founds, int round, Consumer<@Nullable String> done) {
        RosterView view = reader.view();
        String refusal = change.refusal(view);
        if (refusal != null) {
            done.accept(refusal);
            return;
        }
        change.nodes().stream().filter(node -> view.node(node.id()) == null).forEach(addressBook);
        List<Entry> entries = change.entries(view);
        var upload = new Upload(rpc, entries, founds, holders(change));
        upload.start(() -> {
            view.ledger.merge(upload.newer());
            if (upload.shortfall() != null) {
                done.accept(upload.shortfall());
            } else if (upload.newer().stream().allMatch(entry -> Kind.of(entry) == Kind.SHARD)) {
                view.ledger.merge(entries);
                done.accept(null);
            } else if (round < MAX_ROUNDS) {
                write(change, false, round + 1, done);
            } else {
                done.accept("someone else keeps changing the same entries of the roster");
            }
        });
    }

    private List<Integer> holders(RosterChange change) {
        var nodes = new ArrayList<>(reader.view().nodes());
        nodes.addAll(change.nodes());
        return Upload.order(reader.seeds(), nodes);
    }
}
