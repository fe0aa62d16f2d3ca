package dev.tidepool.inventory;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts one search to all nodes, and waits for each as long as it shows signs of life. */
final class SearchRound implements Rpc.Listener<Candidates> {
    private static final long REPEAT_NS = 100 * Scheduler.MS;

    /** Requests in a row that a node may ignore. */
    private static final int PATIENCE = 3;

    private final Scheduler scheduler;
    private final Rpc.Exchange<Candidates.Search, Candidates> exchange;
    private final Candidates.Search search;
    private final long deadlineNs;
    private final Consumer<SearchRound> done;

    /** For each node that has not answered, how many more requests it gets. */
    private final Map<Integer, Integer> awaited = new TreeMap<>();

    /** Their names are taken, but they count as silent. */
    private final Set<Integer> discounted;

    private final TreeSet<Bytes> names = new TreeSet<>();

    /** Past this, some node has not told all its names. */
    private @Nullable Bytes bound;

    private boolean stranded;
    private Scheduler.Timer timer = () -> {};

    SearchRound(
            Rpc rpc,
            List<NodeInfo> nodes,
            Set<Integer> discounted,
            Candidates.Search search,
            long deadlineNs,
            Consumer<SearchRound> done) {
        this.discounted = discounted;
        this.scheduler = rpc.scheduler();
        this.exchange = rpc.open(Candidates.METHOD, Priority.CLIENT, this);
        this.search = search;
        this.deadlineNs = deadlineNs;
        this.done = done;
        nodes.forEach(node -> awaited.put(node.id(), PATIENCE));
        search.silent().forEach(node -> awaited.replace(node, 1));
    }

    void start() {
        exchange.send(List.copyOf(awaited.keySet()), search);
        awaited.replaceAll((node, left) -> Math.max(0, left - 1));
        timer = scheduler.after(REPEAT_NS, () -> {
            if (scheduler.nowNs() - deadlineNs < 0 && awaited.values().stream().anyMatch(left -> left > 0)) {
                start();
            } else {
                end();
            }
        });
    }

    @Override
    public void answered(int node, Candidates reply) {
        if (awaited.remove(node) == null) {
            return;
        }
        stranded |= reply.stranded();
        names.addAll(reply.names());
        if (reply.more() && !reply.names().isEmpty()) {
            Bytes last = reply.names().get(reply.names().size() - 1);
            bound = bound == null || last.compareTo(bound) < 0 ? last : bound;
        }
        if (awaited.isEmpty()) {
            end();
        }
    }

    @Override
    public void busy(int node, long retryAfterNs) {
        awaited.replace(node, PATIENCE);
    }

    Set<Integer> silent() {
        var silent = new TreeSet<>(awaited.keySet());
        silent.addAll(discounted);
        return silent;
    }

    /** Whether the nodes were told of all the silent ones, and none knows of a cell whose other members are no quorum. */
    boolean reachedEveryCell() {
        return !stranded && Set.copyOf(search.silent()).containsAll(silent());
    }

    /** In order, and with no gap. */
    List<String> names() {
        return (bound == null ? names : names.headSet(bound, true))
                .stream()
                        .map(name -> new String(name.toArray(), StandardCharsets.UTF_8))
                        .toList();
    }

    boolean more() {
        return bound != null;
    }

    private void end() {
        timer.cancel();
        exchange.close();
        done.accept(this);
    }
}
