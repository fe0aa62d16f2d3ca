package dev.tidepool.cli.command;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cli.admin.Founding;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.LocalNodes;
import dev.tidepool.cli.local.Loopback;
import dev.tidepool.cli.local.NodeJvm;
import dev.tidepool.cli.local.StatusLink;
import dev.tidepool.cli.local.UnfinishedFounding;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.topology.Words;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        header = "Start a local cluster, or this machine's nodes, in the background.",
        description = {
            "Without a cluster file, founds a new cluster on this machine: by default 9 nodes in 3 racks, and storage servers s1 to s6.",
            "With one, starts whichever of its nodes are not running: those that `up` ran before, or those of --topology and --machine. It finishes a founding that it left unfinished."
        })
public final class UpCommand extends ClusterCommand {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final int RACKS = 3;
    private static final int NODES = 9;
    private static final int SERVERS = 6;

    @Mixin
    private final FoundingOptions founding = new FoundingOptions();

    @Option(
            names = "--topology",
            paramLabel = "FILE",
            description = "A CSV file: node,zone,rack,machine and, for several machines, address.")
    private @Nullable Path topology;

    @Option(
            names = "--machine",
            paramLabel = "NAME",
            split = ",",
            description = "Start only the nodes of these machines, in a cluster made by init.")
    private List<String> machines = new ArrayList<>();

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Where the nodes keep data and logs. Default: beside the cluster file.")
    private @Nullable Path data;

    @Option(
            names = "--replicas",
            paramLabel = "N",
            description = "How many replicas to size each node's heap for. Default: ${DEFAULT-VALUE}.")
    private int replicas = 500_000;

    @Option(names = "--no-api", description = "Serve no HTTP or gRPC, which saves each node memory and start-up time.")
    private boolean noApi;

    @Option(
            names = "--no-rehearsal",
            description = "Skip the nodes' warm-up, as on a machine with few cores for many nodes.")
    private boolean noRehearsal;

    private @Nullable String badTopology;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path folder = cluster.nodesFolder(data);
        boolean isNew = !cluster.exists() && machines.isEmpty();
        if (replicas < 0) {
            throw new BadInputException("--replicas must be 0 or more");
        }
        if (isNew && !LocalNodes.listedIn(folder).isEmpty()) {
            throw new BadInputException(
                    folder + " holds the nodes of a cluster whose file is not at " + cluster.path());
        }
        if (isNew) {
            ClusterOption.requireDisksOf(cluster.path(), folder);
            beginFounding(folder);
        }
        var unfinished = new UnfinishedFounding(folder, cluster.read().clusterId());
        boolean founds = unfinished.exists() && machines.isEmpty();
        List<Node> nodes = founds ? unfinished.nodes() : withoutRemoved(nodesToRun(folder));
        var local = new LocalNodes(cluster.path(), cluster.read().clusterId(), folder);
        local.requireOwnCluster();
        int started =
                local.start(nodes, new NodeJvm(NodeJvm.forReplicas(replicas).heapMiB(), !noRehearsal), !noApi);
        long viewersGeneration;
        try (Operator operator = cluster.operator()) {
            var founder = new Founding(operator);
            founder.awaitRunning(
                    nodes.stream().map(Topology::infoOf).toList(), START_TIMEOUT, running -> local.requireNoCrash());
            if (founds) {
                List<Server> servers = unfinished.servers();
                founder.found(nodes, servers);
                cluster.noteFounded(console);
                unfinished.end();
                console.note("founded a new cluster, which has no volumes yet");
                Topology.noteSitesWithoutNodes(operator, servers, console);
            }
            if (!noApi) {
                new Lookout(operator).awaitApis(nodes, console, local::requireNoCrash);
            }
            // The generation takes a copy of the whole roster, from nodes that may all be catching up.
            boolean showsToken = !noApi && StatusLink.holdsToken(nodes.get(0).address());
            viewersGeneration = founds || !showsToken ? 0 : operator.generationOrFirst(StatusLink.VIEWER.holder());
        }
        if (badTopology != null) {
            throw new BadInputException(
                    badTopology + ". The nodes that ran here before are running, with their old rows");
        }
        List<String> apis =
                noApi ? List.of() : nodes.stream().map(Node::address).toList();
        console.result(
                nodes.size() + " nodes are running (" + started + " started now)\ncluster file:  " + cluster.path()
                        + "\ndata and logs: " + folder
                        + (noApi
                                ? ""
                                : "\nHTTP and gRPC: " + nodes.get(0).address() + ", and every other node's address"
                                        + "\nstatus page:   "
                                        + StatusLink.of(
                                                cluster.read(), nodes.get(0).address(), viewersGeneration)),
                Map.of(
                        "running",
                        nodes.size(),
                        "started",
                        started,
                        "cluster_file",
                        cluster.path().toString(),
                        "api",
                        apis,
                        "data",
                        folder.toString()));
        return Exit.OK;
    }

    private void beginFounding(Path folder) throws IOException {
        List<Node> nodes = nodesOfNewCluster();
        List<Server> servers = founding.servers(topology == null ? defaultServers() : List.of(), console);
        Topology.check(nodes, servers);
        // Such a cluster stays on one machine.
        ClusterFile file = founding.newCluster(nodes, Shards.MOST_VOLUMES / 10);
        List<String> tlsNames = founding.tlsNames(nodes);
        new UnfinishedFounding(folder, file.clusterId()).begin(nodes, servers);
        cluster.write(file, tlsNames);
    }

    private List<Node> nodesOfNewCluster() throws IOException {
        List<Node> nodes = topology == null ? defaultNodes() : Node.read(topology);
        return topology != null
                        && nodes.stream().anyMatch(node -> !node.address().isEmpty())
                ? Topology.requireAddresses(topology, nodes)
                : Loopback.place(nodes);
    }

    /** A bad file must not keep down the nodes that ran before, so its fault is told only once those run. */
    private List<Node> givenOr(List<Node> before) {
        if (topology == null) {
            return before;
        }
        try {
            List<Node> given = Node.read(topology);
            boolean same =
                    given.equals(before.stream().map(UpCommand::withoutAddress).toList());
            return same ? before : Topology.requireAddresses(topology, given);
        } catch (BadInputException fault) {
            if (before.isEmpty() || !before.stream().map(Node::machine).toList().containsAll(machines)) {
                throw fault;
            }
            badTopology = fault.getMessage();
            return before;
        }
    }

    private List<Node> nodesToRun(Path folder) {
        List<Node> all = givenOr(LocalNodes.currentIn(folder));
        if (all.isEmpty()) {
            throw new BadInputException(
                    "no node has run from " + folder + "; name the nodes with --topology and --machine");
        }
        for (String machine : machines) {
            if (all.stream().noneMatch(node -> node.machine().equals(machine))) {
                throw new BadInputException("no node is on machine '" + machine + "'");
            }
        }
        return all.stream()
                .filter(node -> machines.isEmpty() || machines.contains(node.machine()))
                .toList();
    }

    private List<Node> withoutRemoved(List<Node> nodes) {
        List<String> removed = nodes.stream()
                .map(Node::name)
                .filter(cluster.read().removed()::contains)
                .toList();
        if (removed.size() == nodes.size()) {
            throw new BadInputException(Words.some(removed) + " must not run: they were removed");
        }
        if (!removed.isEmpty()) {
            console.note("not started, as they were removed: " + Words.some(removed));
        }
        return nodes.stream().filter(node -> !removed.contains(node.name())).toList();
    }

    private static Node withoutAddress(Node node) {
        return new Node(node.name(), node.zone(), node.rack(), node.machine(), "");
    }

    private static List<Node> defaultNodes() {
        return IntStream.rangeClosed(1, NODES)
                .mapToObj(n -> new Node("n" + n, "z1", rackOf(n), "m" + n, ""))
                .toList();
    }

    private static List<Server> defaultServers() {
        return IntStream.rangeClosed(1, SERVERS)
                .mapToObj(n -> new Server("s" + n, "z1", rackOf(n)))
                .toList();
    }

    private static String rackOf(int number) {
        return "r" + (1 + (number - 1) % RACKS);
    }
}
