package dev.tidepool.cli.admin;

import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.creation.Founder;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Pull;
import dev.tidepool.inspect.Fact;
import dev.tidepool.inspect.Inspector;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.upgrade.VersionReply;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

/** Waits for nodes to start, and makes a cluster of them. */
public final class Founding {
    /** A question fails if one node stalls for a second, which among hundreds that have just started is usual. */
    private static final int MAX_QUESTIONS = 30;

    /** Each waits {@link Timeouts#PATIENT_NS} for a silent node. */
    private static final int MAX_TRIES = 5;

    private final Operator operator;
    private final Connection connection;

    public Founding(Operator operator) {
        this.operator = operator;
        connection = operator.connection;
    }

    /** Waits until each node answers, founded or not. {@code running} hears how many do, and may throw to give up. */
    public void awaitRunning(List<NodeInfo> nodes, Duration timeout, IntConsumer running) throws InterruptedException {
        connection.awaitEach(
                nodes, connection.reader::probe, result -> result != Pull.Result.NO_ANSWER, "answer", timeout, running);
    }

    /** Whether a seed has the roster, and says so within a moment. */
    public boolean isKnownDone() {
        var founded = new CompletableFuture<Boolean>();
        FanOut.Asker<Pull.Result> probe = (seed, done) -> connection.reader.probe(seed, result -> {
            if (result == Pull.Result.LEVEL) {
                founded.complete(true);
            }
            done.accept(result);
        });
        CompletableFuture<Map<Integer, Pull.Result>> all =
                connection.start(done -> FanOut.ask(connection.rpc, connection.cluster.seedIds(), probe, done));
        CompletableFuture.anyOf(founded, all).join();
        return founded.isDone();
    }

    /** Returns when the catalog exists and every node has a roster. Founding again only adds what is new. */
    public void found(List<Node> nodes, List<Server> servers) throws InterruptedException {
        List<NodeInfo> infos = nodes.stream().map(Topology::infoOf).toList();
        refuseAbsentSeeds(nodes.stream().map(Node::name).toList());
        Map<String, Site> sites = servers.stream().collect(Collectors.toMap(Server::name, Topology::siteOf));
        Founder founder =
                connection.call(() -> new Founder(connection.rpc, connection.cluster.seedIds(), connection::meet));
        if (isNew(infos)) {
            founder.atProtocol(commonProtocol(infos));
        } else {
            requireRoster();
            founder.onlyFinishing();
        }
        Optional<String> problem;
        int tries = 0;
        do {
            problem = connection.awaitProblem(
                    done -> founder.found(infos, sites, connection.clusterFile().catalogShards(), done));
        } while (problem.isPresent() && ++tries < MAX_TRIES);
        if (problem.isPresent()) {
            throw new CommandFailure(Exit.UNKNOWN, "founding is not finished: " + problem.get());
        }
        List<Server> addressed =
                servers.stream().filter(server -> !server.address().isEmpty()).toList();
        if (!addressed.isEmpty()) {
            operator.change(Topology.additionOf(List.of(), addressed).keepingKnownServers());
        }
        connection.awaitEach(
                infos,
                connection.reader::probe,
                result -> result == Pull.Result.LEVEL,
                "have the roster",
                Duration.ofMinutes(5),
                ready -> {});
    }

    /** Empty nodes prove nothing. The cluster file must say so, and every node must answer that it knows no better. */
    private boolean isNew(List<NodeInfo> nodes) {
        if (connection.clusterFile().stage() == ClusterFile.Stage.FOUNDED) {
            return false;
        }
        var unheard = new LinkedHashSet<>(connection.meetAll(nodes));
        unheard.addAll(connection.cluster.seedIds());
        for (int tries = 0; tries < MAX_QUESTIONS && !unheard.isEmpty(); tries++) {
            Map<Integer, Vitals> said =
                    connection.await(done -> Inspector.vitals(connection.rpc, List.copyOf(unheard), done));
            if (said.values().stream().anyMatch(node -> node.facts().text(Fact.FOUNDED) != null)) {
                return false;
            }
            unheard.removeAll(said.keySet());
        }
        if (!unheard.isEmpty()) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED, unheard.size() + " nodes did not say whether the cluster was founded before");
        }
        return true;
    }

    private void requireRoster() throws InterruptedException {
        var wait = new Wait(Duration.ofNanos(Timeouts.PATIENT_NS), Wait.QUICK_POLL_MS);
        while (!isKnownDone()) {
            if (!wait.pause()) {
                throw new BadInputException(
                        "this cluster was founded before, as its file or a node's machine shows, but no"
                                + " seed has its data. Founding it again would hide the loss, and grant its epochs a second time."
                                + " Start the nodes on their own disks and folders, and delete no set-aside folder. If the data is"
                                + " gone, make a new cluster file with `init --for-restore`: see \"All nodes are empty\" in"
                                + " docs/disasters.md");
            }
        }
    }

    /** Every seed must sign the list of nodes. This comes before any has, since the list cannot change afterwards. */
    private void refuseAbsentSeeds(List<String> listed) {
        List<String> unlisted = connection.cluster.seeds().stream()
                .map(ClusterFile.Seed::name)
                .filter(seed -> !listed.contains(seed))
                .toList();
        if (unlisted.isEmpty()) {
            return;
        }
        Map<Integer, Pull.Result> results = connection.askEach(connection.cluster.seedIds(), connection.reader::probe);
        List<String> absent = unlisted.stream()
                .filter(seed -> results.get(NodeInfo.idOf(seed)) == Pull.Result.NO_ANSWER)
                .toList();
        if (!absent.isEmpty() && !results.containsValue(Pull.Result.LEVEL)) {
            throw new BadInputException(
                    "founding needs every seed of the cluster file, and these are neither in the topology nor running: "
                            + String.join(", ", absent)
                            + ". Add and start them, or delete their `seed.` lines from the cluster file");
        }
    }

    /** What {@link #found} has left as it was, in sentences. */
    public List<String> unappliedRows(List<Node> nodes, List<Server> servers) {
        operator.fetchRoster();
        return operator.fromRoster(roster -> UnappliedRows.of(roster, nodes, servers));
    }

    /** A node that does not say counts as old. If it is not, `status` says how to raise the level. */
    private int commonProtocol(List<NodeInfo> nodes) {
        Map<String, VersionReply> replies = operator.askAll(nodes, VersionReply.METHOD, Timeouts.PATIENT_NS);
        return replies.values().stream()
                .map(reply -> reply.version().protocol())
                .reduce(replies.size() < nodes.size() ? Protocol.OLDEST : Protocol.LATEST, Math::min);
    }
}
