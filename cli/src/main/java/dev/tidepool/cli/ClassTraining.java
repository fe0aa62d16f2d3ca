package dev.tidepool.cli;

import dev.tidepool.cli.admin.Founding;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.Folders;
import dev.tidepool.cli.local.StatusLink;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.csv.Node;
import dev.tidepool.server.ListenAddress;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.Rigging;
import dev.tidepool.server.agent.Agent;
import dev.tidepool.server.agent.Preload;
import dev.tidepool.server.drill.WarmUp;
import dev.tidepool.server.gateway.Gateway;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * Runs the code that starts a node, an agent and {@code up}, so that the launcher can have the JVM archive its classes.
 * The argument {@code agent} leaves out all else. Its cluster has a key of its own, and one node on loopback. See journal/quick-start.md.
 */
public final class ClassTraining {
    /** It runs at a low priority, perhaps on a full core. */
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private ClassTraining() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory("tidepool-training");
        try {
            if (arguments[0].equals("agent")) {
                trainAgent(folder);
            } else {
                train(folder);
            }
        } finally {
            Folders.delete(folder);
        }
        System.exit(Exit.OK);
    }

    private static void train(Path folder) throws IOException, InterruptedException {
        var nowhere = new PrintWriter(Writer.nullWriter());
        for (String command : List.of("node", "agent", "up")) {
            Tidepool.run(nowhere, nowhere, command, "--help");
        }
        Path topology = folder.resolve("nodes.csv");
        Node.write(topology, List.of(new Node("node", "z", "r", "m", freeAddress())));
        List<Node> nodes = Topology.readAddressed(topology);
        Path clusterFile = folder.resolve("cluster");
        ClusterFile cluster = ClusterFile.generate(1, false, Topology.seedsOf(nodes));
        cluster.write(clusterFile);
        Authority.create(clusterFile, cluster.clusterId(), List.of(), null);

        String address = ListenAddress.choose(nodes.get(0).address(), null, cluster.seeds());
        Path marks = folder.resolve("marks");
        var config = new NodeProcess.Config(
                clusterFile, Topology.infoOf(nodes.get(0)), address, folder.resolve("data"), marks, Rigging.NONE);
        NodeProcess.start(config).close();
        Folders.delete(marks); // As a reboot does.

        InetSocketAddress anyPort = AddressBook.anyLoopbackPort();
        var api = new Gateway.Config(clusterFile, anyPort, anyPort.getHostString(), Gateway.Security.STRICT, null);
        try (NodeProcess node = NodeProcess.start(config);
                Gateway ignored = new Gateway(node, api);
                Operator operator = new Operator(cluster)) {
            new Founding(operator).awaitRunning(List.of(config.self()), PATIENCE, running -> {});
            StatusLink.of(cluster, address, 0);
            startAgent(folder, clusterFile).close();
        }
        WarmUp.beforeServing();
        loadOwnClasses();
    }

    /** No node answers it. So the warm-up's stubs stand in for them. */
    private static void trainAgent(Path folder) throws IOException {
        var nowhere = new PrintWriter(Writer.nullWriter());
        Preload.begin();
        Tidepool.run(nowhere, nowhere, "agent", "--help");
        Preload.awaitForTheClient();
        Path clusterFile = folder.resolve("cluster");
        try (var silent = new DatagramSocket(AddressBook.anyLoopbackPort())) {
            var seed = new Node("node", "z", "r", "m", addressOf(silent));
            ClusterFile.generate(1, false, Topology.seedsOf(List.of(seed))).write(clusterFile);
            try (Agent agent = startAgent(folder, clusterFile)) {
                agent.warmUp();
            }
        }
    }

    private static Agent startAgent(Path folder, Path clusterFile) throws IOException {
        InetSocketAddress anyPort = AddressBook.anyLoopbackPort();
        Path data = folder.resolve("agent");
        var config = new Agent.Config("server", clusterFile, data, folder.resolve("agent.sock"), null, anyPort);
        return Agent.start(config, TidepoolClient.builder().bind(anyPort).rehearse(false));
    }

    /** For what no training reaches, such as catching up. */
    private static void loadOwnClasses() throws IOException {
        try (var jar = new JarFile(System.getProperty("java.class.path"))) {
            jar.stream()
                    .map(JarEntry::getName)
                    .filter(file -> file.startsWith("dev/tidepool/") && file.endsWith(".class"))
                    .map(file -> file.replace(".class", "").replace('/', '.'))
                    .forEach(name -> Class.forName(ClassTraining.class.getModule(), name));
        }
    }

    /** From the kernel's own range, so that it takes no port from a node that is starting. */
    private static String freeAddress() throws IOException {
        try (var probe = new DatagramSocket(AddressBook.anyLoopbackPort())) {
            return addressOf(probe);
        }
    }

    private static String addressOf(DatagramSocket socket) {
        return AddressBook.textOf((InetSocketAddress) socket.getLocalSocketAddress());
    }
}
