package dev.tidepool.inventory;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Entry;
import dev.tidepool.rpc.Congestion;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts one search to all nodes, and waits for each as long as it shows signs of life. */
final class SearchRound implements Rpc.Listener<Findings> {

    /** Requests in a row that a node may ignore. */
    private static final int PATIENCE = 3;

    private static final long LONGEST_PAUSE_NS = 8 * Pauses.ASK_AGAIN_NS;

    private final Scheduler scheduler;
    private final Congestion congestion;
    private final Rpc.Exchange<Findings.Inquiry, Findings> exchange;
    private final Findings.Inquiry inquiry;
    private final long deadlineNs;
    private final Consumer<SearchRound> done;

    /** For each node that has not answered, how many more requests it gets. */
    private final Map<Integer, Integer> awaited = new TreeMap<>();

    /** Their names are taken, but they count as silent. */
    private final Set<Integer> discounted;

    private final TreeSet<Bytes> names = new TreeSet<>();
    private final Set<Bytes> doubtful = new TreeSet<>();
    private final Set<Integer> unsure = new HashSet<>();
    private final Set<Findings.Seats> assumed = new HashSet<>();
    private final Map<Integer, List<Findings.Seats>> ownSeats = new HashMap<>();
    private final Set<Long> provenByRosters = new HashSet<>();
    private final ShardTally shards = new ShardTally();

    /** Past this, some node has not told all its names. */
    private @Nullable Bytes bound;

    private boolean stranded;
    private boolean heardBusy;
    private long pauseNs = Pauses.ASK_AGAIN_NS;
    private Scheduler.Timer timer = () -> {};

    SearchRound(
            Rpc rpc,
            List<NodeInfo> nodes,
            Set<Integer> discounted,
            Candidates.Search search,
            boolean thorough,
            boolean everyVote,
            List<Entry> revocations,
            long deadlineNs,
            Consumer<SearchRound> done) {
        this.discounted = discounted;
        this.scheduler = rpc.scheduler();
        this.congestion = rpc.congestion();
        this.exchange = rpc.open(Findings.METHOD, Priority.CLIENT, this);
        this.inquiry = new Findings.Inquiry(
                search,
                Findings.Inquiry.digestOf(nodes.stream().map(NodeInfo::id).toList()),
                thorough,
                everyVote,
                revocations,
                !thorough && !everyVote && revocations.isEmpty());
        this.deadlineNs = deadlineNs;
        this.done = done;
        nodes.forEach(node -> awaited.put(node.id(), PATIENCE));
        search.silent().forEach(node -> awaited.replace(node, 1));
    }

    void start() {
        exchange.send(List.copyOf(awaited.keySet()), inquiry);
        awaited.replaceAll((node, left) -> Math.max(0, left - 1));
        // Repeats that came as fast beside busy nodes would swamp them when all agents list at once, and make them look
        // silent.
        pauseNs = heardBusy ? Math.min(2 * pauseNs, LONGEST_PAUSE_NS) : pauseNs;
        pauseNs = Math.max(pauseNs, Math.min(congestion.latestNs(), LONGEST_PAUSE_NS));
        heardBusy = false;
        timer = scheduler.after(
                Math.min(pauseNs, Math.max(Pauses.ASK_AGAIN_NS, deadlineNs - scheduler.nowNs())), () -> {
                    if (scheduler.nowNs() - deadlineNs < 0
                            && awaited.values().stream().anyMatch(left -> left > 0)) {
                        start();
                    } else {
                        end();
                    }
                });
    }

    @Override
    public void answered(int node, Findings findings) {
        if (awaited.remove(node) == null) {
            return;
        }
        doubtful.addAll(findings.doubtful());
        unsure.addAll(findings.unsure());
        assumed.addAll(findings.assumed());
        ownSeats.put(node, findings.own());
        provenByRosters.add(findings.proven());
        shards.add(findings.catalog(), findings.shardSum());
        Candidates reply = findings.candidates();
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
        heardBusy |= !inquiry.search().silent().contains(node) && awaited.containsKey(node);
        awaited.replace(node, PATIENCE);
    }

    Set<Integer> silent() {
        var silent = new TreeSet<>(awaited.keySet());
        silent.addAll(discounted);
        return silent;
    }

    /** Of the {@link #silent} nodes, those that were still at work when the time ran out. */
    Set<Integer> late() {
        var late = new TreeSet<>(awaited.keySet());
        late.removeIf(node -> awaited.getOrDefault(node, 0) == 0 || discounted.contains(node));
        return late;
    }

    /** The nodes that others counted on, and whose own answers do not bear that out, or that were never asked. */
    Set<Integer> unconfirmed() {
        var unconfirmed = new TreeSet<Integer>();
        for (Findings.Seats seats : assumed) {
            if (!awaited.containsKey(seats.node())
                    && ownSeats.getOrDefault(seats.node(), List.of()).stream().noneMatch(own -> own.confirm(seats))) {
                unconfirmed.add(seats.node());
            }
        }
        return unconfirmed;
    }

    /** Whether the nodes were told of all that do not count. If not, their findings prove nothing. */
    boolean toldOfAllSilent() {
        Set<Integer> told = Set.copyOf(inquiry.search().silent());
        return told.containsAll(silent()) && told.containsAll(unconfirmed());
    }

    /** Whether some node has left out assumptions that may be false, as its roster differs from what the disks say. */
    boolean restsOnStaleRoster() {
        if (inquiry.thorough()) {
            return false;
        }
        Set<Integer> told = Set.copyOf(inquiry.search().silent());
        long proven = ownSeats.entrySet().stream()
                .filter(node -> !told.contains(node.getKey()))
                .mapToLong(node -> Findings.Seats.digestOf(node.getValue()))
                .sum();
        return provenByRosters.stream().anyMatch(believed -> believed != proven);
    }

    /** Whether the nodes must name the shards that they have checked, as their sums do not add up. */
    boolean needsShardsNamed() {
        return inquiry.summed() && !uncheckedShards().isEmpty();
    }

    /** Whether some node had too many {@link #doubtful} volumes to name. */
    boolean stranded() {
        return stranded;
    }

    /** The shards that may list a volume which no answering node has. */
    List<Integer> uncheckedShards() {
        return shards.unchecked();
    }

    Set<Integer> unsure() {
        return unsure;
    }

    List<String> doubtful() {
        return doubtful.stream().map(SearchRound::text).toList();
    }

    /** Takes a name that no node may have given, if it is in the range of the search. */
    void offer(String name) {
        Candidates.Search search = inquiry.search();
        if (name.startsWith(text(search.prefix())) && Bytes.utf8(name).compareTo(search.after()) > 0) {
            names.add(Bytes.utf8(name));
        }
    }

    /** In order, and with no gap. */
    List<String> names() {
        return (bound == null ? names : names.headSet(bound, true))
                .stream().map(SearchRound::text).toList();
    }

    private static String text(Bytes name) {
        return new String(name.toArray(), StandardCharsets.UTF_8);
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
