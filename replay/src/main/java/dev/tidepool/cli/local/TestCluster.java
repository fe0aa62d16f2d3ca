package dev.tidepool.cli.local;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cli.admin.Founding;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.csv.Node;
import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.server.faults.FaultBoard;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.workload.format.Fleet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A founded cluster on this machine that obeys fault controls. Its nodes, data and marks go when it is closed, or when
 * this process ends in any way.
 */
public final class TestCluster implements AutoCloseable {
    /** Hundreds of JVMs on two cores take minutes. A node that dies ends the wait at once. */
    private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

    /** A rehearsal takes some 5 s of CPU, so with this many nodes to a core it would hold a test up for long. */
    private static final int CROWDED_NODES_PER_CORE = 5;

    /** On fewer cores the nodes wait for each other, and warm code would not show. */
    private static final int LEAST_CORES_TO_REHEARSE = 8;

    private final List<NodeInfo> topology;
    private final List<TestNode> nodes = new ArrayList<>();
    private final List<String> crashes = new CopyOnWriteArrayList<>();
    private final Consumer<String> notes;
    private final ClusterFile file;
    private final Path filePath;
    private final Warden warden;
    private final FaultBoard board;
    private final Operator operator;
    private final Thread onShutdown = new Thread(this::stopNodes, "stop-nodes");
    private volatile boolean stopping;

    private TestCluster(
            List<Node> placed,
            int volumes,
            Path parent,
            @Nullable EarlierRelease earlier,
            @Nullable Path traces,
            Consumer<String> notes)
            throws IOException {
        this.notes = notes;
        topology = placed.stream().map(Topology::infoOf).toList();
        file = ClusterFile.generate(Shards.countFor(volumes), true, Topology.seedsOf(placed));
        String name = "tidepool-test-" + Long.toHexString(file.clusterId());
        Path folder = Files.createDirectories(parent).toAbsolutePath().resolve(name);
        Path memory = Path.of("/dev/shm", name);
        var leftovers = new ArrayList<>(List.of(folder, memory));
        topology.forEach(node -> leftovers.addAll(DiskStore.notesOf(memory, file.clusterId(), node.id())));
        warden = new Warden(leftovers);
        filePath = Files.createDirectory(folder).resolve("cluster");
        file.write(filePath);
        Authority.create(filePath, file.clusterId(), List.of("127.0.0.1"), null);
        Path boardPath = Files.createDirectory(memory).resolve("faults");
        board = FaultBoard.create(boardPath, topology.stream().map(NodeInfo::id).toList());
        var zonesServed = new HashSet<String>();
        // Placement follows the servers, so any node may be a member of every cell.
        var jvm = new NodeJvm(NodeJvm.forReplicas(volumes).heapMiB(), hasCoresToRehearse(topology.size()));
        for (NodeInfo node : topology) {
            // Hundreds of nodes may share this machine's memory, so only the first of each zone serves HTTP.
            boolean api = zonesServed.add(node.site().zone());
            var launch = new NodeLaunch(
                    node, NodeLaunch.folderOf(folder, node), filePath, file.clusterId(), memory, api, jvm);
            nodes.add(new TestNode(launch, boardPath, earlier, traces, warden, this::crashed));
        }
        operator = new Operator(file);
        Runtime.getRuntime().addShutdownHook(onShutdown);
    }

    /**
     * Starts the nodes on free loopback ports, whatever addresses they name, and founds the cluster.
     *
     * @param volumes how many it should be sized for
     * @param parent where its folder is made
     * @param earlier what the nodes run at first, if not this build
     * @param traces the folder in which the nodes trace their seats, if they are to
     */
    public static TestCluster start(
            Fleet fleet,
            int volumes,
            Path parent,
            @Nullable EarlierRelease earlier,
            @Nullable Path traces,
            Consumer<String> notes)
            throws IOException, InterruptedException {
        List<Node> placed = Loopback.place(fleet.nodes());
        var cluster = new TestCluster(placed, volumes, parent, earlier, traces, notes);
        try {
            for (TestNode node : cluster.nodes) {
                node.start();
            }
            var founder = new Founding(cluster.operator);
            founder.awaitRunning(cluster.topology, START_TIMEOUT, running -> cluster.requireNoCrash());
            founder.found(placed, fleet.servers());
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Whether a test cluster of this size warms its code up on this machine. */
    public static boolean hasCoresToRehearse(int nodes) {
        int cores = Runtime.getRuntime().availableProcessors();
        return cores >= LEAST_CORES_TO_REHEARSE && nodes < CROWDED_NODES_PER_CORE * cores;
    }

    public List<NodeInfo> topology() {
        return topology;
    }

    /** By its index in the topology. */
    public TestNode node(int index) {
        return nodes.get(index);
    }

    public ClusterFile file() {
        return file;
    }

    public Path filePath() {
        return filePath;
    }

    public FaultBoard board() {
        return board;
    }

    public Operator operator() {
        return operator;
    }

    /** How often a node has exited without being killed. */
    public int crashes() {
        return crashes.size();
    }

    public void requireNoCrash() {
        if (!crashes.isEmpty()) {
            throw new CommandFailure(Exit.BROKEN, "a node exited by itself; its log is above");
        }
    }

    @Override
    public void close() {
        stopNodes();
        operator.close();
    }

    private void crashed(String obituary) {
        if (!stopping) {
            notes.accept(obituary);
            crashes.add(obituary);
        }
    }

    private void stopNodes() {
        stopping = true;
        try {
            warden.close();
        } catch (IOException e) {
            notes.accept("the nodes may not have been stopped: " + e);
        }
    }
}
