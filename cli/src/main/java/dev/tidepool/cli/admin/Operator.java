package dev.tidepool.cli.admin;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cli.console.BadInput;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Entry;
import dev.tidepool.health.LossCheck;
import dev.tidepool.inspect.Inspector;
import dev.tidepool.inspect.RemovalCost;
import dev.tidepool.inspect.Scope;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.Enforcement;
import dev.tidepool.repair.Census;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.roster.LastBackup;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AccessFile;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Writable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An operator's hold on a founded cluster: it reads and changes the roster, and asks the nodes. Any thread but its own loop's may use it. */
public final class Operator implements AutoCloseable {

    final Connection connection;
    private final AccessFile cluster;
    private final RosterEditor editor;
    private volatile boolean hasFetched;

    /** A copy of what the roster says of the nodes, in the order of their labels. */
    public record Members(List<NodeInfo> nodes, Set<String> draining, boolean repairStopped) {
        /** Each name is a node's, or else a {@link Scope}. */
        public List<NodeInfo> inParts(List<String> names) {
            return names.stream()
                    .flatMap(name -> inPart(name).stream())
                    .distinct()
                    .toList();
        }

        private List<NodeInfo> inPart(String name) {
            if (!name.contains(":")
                    || nodes.stream().anyMatch(node -> node.name().equals(name))) {
                return named(List.of(name));
            }
            Scope part = BadInput.guard(() -> Scope.parse(name));
            Lookout.requireUnambiguous(part, nodes.stream().map(NodeInfo::site).toList());
            List<NodeInfo> found = nodes.stream().filter(part::covers).toList();
            if (found.isEmpty()) {
                throw new BadInputException(
                        "there is no node named '" + name + "', and none in a machine, rack or zone of that name");
            }
            return found;
        }

        public List<NodeInfo> named(List<String> names) {
            return names.stream()
                    .distinct()
                    .map(name -> nodes.stream()
                            .filter(node -> node.name().equals(name))
                            .findFirst()
                            .orElseThrow(() -> new BadInputException("there is no node named '" + name + "'")))
                    .toList();
        }
    }

    /** With a backup's credential it can only read. */
    public Operator(AccessFile cluster) throws IOException {
        this.cluster = cluster;
        connection = new Connection(cluster);
        editor = connection.editor;
    }

    /** A second hold on the same cluster, which has the roster too. */
    Operator another() {
        try {
            var other = new Operator(cluster);
            other.fetchRoster();
            return other;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Members members() {
        fetchRoster();
        return knownMembers();
    }

    /** By the roster as it was last fetched. */
    Members knownMembers() {
        return fromRoster(view -> {
            List<NodeInfo> nodes = view.nodes().stream()
                    .sorted(Comparator.comparing((NodeInfo node) -> node.site().zone())
                            .thenComparing(node -> node.site().rack())
                            .thenComparing(NodeInfo::name))
                    .toList();
            Set<String> draining = nodes.stream()
                    .filter(node -> view.role(node.id()) == NodeRole.DRAINING)
                    .map(NodeInfo::name)
                    .collect(Collectors.toSet());
            return new Members(nodes, draining, view.repairStopped());
        });
    }

    public long setting(String name, long otherwise) {
        fetchRoster();
        return fromRoster(view -> view.number(name, otherwise));
    }

    /** The generation in which to issue the holder's credentials and tokens now. */
    public long generationOf(String holder) {
        fetchRoster();
        return fromRoster(view -> view.generationOf(holder));
    }

    /** Unlike {@link #generationOf}, it does not wait for a cluster that has no roster yet. */
    public long generationOrFirst(String holder) {
        connection.<Boolean>await(done -> editor.reader().fetch(Timeouts.USUAL_NS, done));
        return fromRoster(view -> view.generationOf(holder));
    }

    /** Fetches the roster, and returns whether enough nodes answered to prove that it has every confirmed change. */
    public boolean fetchFreshRoster() {
        fetchRoster();
        return connection.await(done -> editor.reader().fetchFresh(Timeouts.USUAL_NS, done));
    }

    /** Refuses a cluster that may still have nodes from before 0.8.0. */
    public void requireSupportedLevel() {
        if (protocol() < Protocol.OLDEST) {
            throw new CommandFailure(
                    Exit.REFUSED,
                    "the cluster's upgrade to 0.8.0 is not finished, so nothing was changed. Run `tidepool upgrade finish`"
                            + " first, with the release that the nodes run");
        }
    }

    /** The protocol level that is on. */
    public int protocol() {
        fetchRoster();
        return fromRoster(RosterView::protocol);
    }

    public void setRole(List<NodeInfo> nodes, NodeRole role) {
        var change = new RosterChange();
        nodes.forEach(node -> change.setRole(node.name(), role));
        change(change);
    }

    /** See {@link RosterEditor#dismiss}. */
    public void dismiss(List<NodeInfo> nodes) {
        List<Integer> ids = nodes.stream().map(NodeInfo::id).toList();
        Set<Integer> unreached = connection.await(done -> editor.dismiss(ids, done));
        for (NodeInfo node : nodes) {
            if (unreached.contains(node.id())) {
                throw new CommandFailure(
                        Exit.UNKNOWN,
                        node.name()
                                + " did not confirm that it saved its removal. Repeat the command, or stop the node for good and give --lost");
            }
        }
    }

    /** Returns the names of the nodes that have yet to learn of what they are to enforce. */
    public List<String> change(RosterChange change) {
        fetchRoster();
        String refusal = fromRoster(change::refusal);
        if (refusal != null) {
            throw new BadInputException(refusal);
        }
        RosterEditor.Applied applied = connection.await(done -> editor.applyAndReport(change, done));
        if (applied.problem() != null) {
            throw new CommandFailure(
                    Exit.UNKNOWN, "the change is not confirmed, and is safe to make again: " + applied.problem());
        }
        return fromRoster(view -> view.nodes().stream()
                .filter(node -> applied.unreached().contains(node.id()))
                .map(NodeInfo::name)
                .sorted()
                .toList());
    }

    /** Whether every cell has a majority outside the named nodes, which missed a change that they are to enforce. */
    public boolean holdsWithout(List<String> unreached) {
        Set<Integer> unaware = unreached.stream().map(NodeInfo::idOf).collect(Collectors.toSet());
        List<NodeInfo> nodes = fromRoster(RosterView::nodes);
        return connection.await(
                done -> Enforcement.holds(connection.rpc, connection.newVolumes(), nodes, unaware, done));
    }

    /** See {@link DirectInventory#leaveNotices}. */
    public Optional<String> leaveNotices(List<String> holders, List<NodeInfo> asked, List<String> unreached) {
        List<Entry> revocations = fromRoster(view -> InformedRead.revocationsOf(holders, view));
        Set<Integer> missed = unreached.stream().map(NodeInfo::idOf).collect(Collectors.toSet());
        List<Integer> reached = asked.stream()
                .map(NodeInfo::id)
                .filter(node -> !missed.contains(node))
                .toList();
        DirectInventory inventory = equip(
                (rpc, view) -> new DirectInventory(rpc, new ShardMap(view, null), () -> asked, reached, node -> {}));
        return connection.awaitProblem(done -> inventory.leaveNotices(asked, missed, revocations, done));
    }

    /** Tells every node, as one whose roster is behind would be outbid. Returns whether any has saved it. */
    public boolean noteBackup(Instant begun) {
        List<Integer> nodes = connection.meetAll(fromRoster(RosterView::nodes));
        var backup = new LastBackup(begun.getEpochSecond());
        return !connection
                .askEach(nodes, LastBackup.METHOD, backup, Duration.ofNanos(Timeouts.USUAL_NS))
                .isEmpty();
    }

    /** Returns null, or why the change is not confirmed. */
    public @Nullable String tryChange(RosterChange change) {
        return connection.awaitProblem(done -> editor.apply(change, done)).orElse(null);
    }

    /** Why the nodes, which are silent here, may not be taken for lost. */
    public Optional<String> objectionToLosing(List<NodeInfo> silent, List<NodeInfo> staying) {
        connection.meetAll(staying);
        return connection.await(done -> new LossCheck(connection.rpc, staying).examine(silent, done));
    }

    public RemovalCost costOfRemoving(List<NodeInfo> nodes) {
        Set<Integer> ids = nodes.stream().map(NodeInfo::id).collect(Collectors.toSet());
        return inspect((inspector, done) -> inspector.costOfRemoving(ids, done));
    }

    public CensusAnswers survey(List<NodeInfo> nodes) {
        return survey(nodes, Duration.ofNanos(Timeouts.USUAL_NS));
    }

    public CensusAnswers survey(List<NodeInfo> nodes, Duration patience) {
        Map<String, Census> byNode = askAll(nodes, Census.METHOD, patience.toNanos());
        Census total = byNode.values().stream().reduce(Census.EMPTY, Census::plus);
        return new CensusAnswers(total, byNode, silentAmong(nodes, byNode));
    }

    /** Each node's answer by its name, in the order given. Silent nodes are left out. */
    public <R extends Writable> Map<String, R> askAll(List<NodeInfo> nodes, Method<Nothing, R> method) {
        return askAll(nodes, method, Timeouts.USUAL_NS);
    }

    <R extends Writable> Map<String, R> askAll(List<NodeInfo> nodes, Method<Nothing, R> method, long timeoutNs) {
        List<Integer> ids = connection.meetAll(nodes);
        return byName(nodes, connection.askEach(ids, method, Nothing.NOTHING, Duration.ofNanos(timeoutNs)));
    }

    public static <R> Map<String, R> byName(List<NodeInfo> nodes, Map<Integer, R> answers) {
        var byNode = new LinkedHashMap<String, R>();
        nodes.forEach(node -> byNode.computeIfAbsent(node.name(), name -> answers.get(node.id())));
        return byNode;
    }

    public static List<String> silentAmong(List<NodeInfo> nodes, Map<String, ?> answers) {
        return nodes.stream()
                .map(NodeInfo::name)
                .filter(name -> !answers.containsKey(name))
                .toList();
    }

    /** What each node that answers says of itself, by its id. No cell is counted. */
    public Map<Integer, Vitals> vitals() {
        return inspect(Inspector::vitals);
    }

    Volumes volumes() {
        return connection.call(connection::newVolumes);
    }

    /** Makes a tool that works on the loop, from the roster as it was last fetched. */
    <T> T equip(BiFunction<Rpc, RosterView, T> maker) {
        return fromRoster(view -> maker.apply(connection.rpc, view));
    }

    /** Reads the roster as it was last fetched. */
    public <T> T fromRoster(Function<RosterView, T> reading) {
        return connection.call(() -> reading.apply(editor.reader().view()));
    }

    <T> T inspect(BiConsumer<Inspector, Consumer<T>> work) {
        Inspector inspector = equip((rpc, view) -> new Inspector(rpc, view, connection.newVolumes()));
        return connection.await(done -> work.accept(inspector, done));
    }

    void fetchRoster() {
        fetchRoster(
                "are the nodes running, and has `init` finished? If the cluster has run before, see \"All nodes are empty\" in docs/disasters.md");
    }

    /** Pulls until the copy has every catalog shard: the node that is asked may not have heard of all yet. */
    void fetchRoster(String hint) {
        long startNs = connection.call(() -> connection.rpc.scheduler().nowNs());
        long deadlineNs = System.nanoTime() + Timeouts.PATIENT_NS;
        do {
            boolean fetched = connection.await(done -> editor.reader().fetch(deadlineNs - System.nanoTime(), done));
            if (fetched && fromRoster(Shards::allRecorded)) {
                mergeEarlierChanges();
                return;
            }
        } while (System.nanoTime() - deadlineNs < 0);
        Denial refusal = connection.call(() -> connection.rpc.refusals().since(startNs));
        if (refusal != null && connection.cluster instanceof CredentialFile) {
            throw new CommandFailure(Exit.NOT_APPLIED, refusal.sentence());
        }
        List<String> obstacles = connection.seekObstacles();
        throw new CommandFailure(
                Exit.NOT_APPLIED,
                obstacles.isEmpty()
                        ? "no seed node of a founded cluster answers; " + hint
                        : "the list of nodes cannot be fetched. " + String.join(" ", obstacles));
    }

    /**
     * The last command ended once four nodes had its change, and the node that gave the first copy may be none of them.
     * Where too few answer, a command goes on with what it has, unless it asks for {@link #fetchFreshRoster}.
     */
    private void mergeEarlierChanges() {
        if (!hasFetched) {
            connection.await(editor.reader()::fetchConfirmed);
            hasFetched = true;
        }
    }

    @Override
    public void close() {
        connection.close();
    }
}
