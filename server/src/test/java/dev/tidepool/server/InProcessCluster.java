package dev.tidepool.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.creation.Founder;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.server.disk.FolderOrigin;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Seven nodes with real sockets and disks in this JVM, and the storage servers east, west and spare. */
public final class InProcessCluster implements AutoCloseable {
    private static final int SHARDS = 2;

    public final Path file;
    public final ClusterFile cluster;
    public final List<NodeInfo> nodes = new ArrayList<>();

    private final Path folder;
    private final Map<NodeInfo, NodeProcess> running = new HashMap<>();
    private final List<Throwable> bugs = new CopyOnWriteArrayList<>();

    public InProcessCluster(Path folder) throws IOException {
        this.folder = folder;
        // A stopped node's port could be handed to another test's socket, so the cluster has addresses of its own.
        var random = ThreadLocalRandom.current();
        String subnet = "127." + random.nextInt(1, 255) + "." + random.nextInt(255) + ".";
        for (int i = 0; i < Seat.PER_CELL; i++) {
            nodes.add(new NodeInfo("n" + i, new Site("z", "r" + i % 4), "m" + i, subnet + (i + 1) + ":7400"));
        }
        NodeInfo seed = nodes.get(0);
        cluster = ClusterFile.generate(SHARDS, false, List.of(new ClusterFile.Seed(seed.name(), seed.address())));
        file = folder.resolve("cluster");
        cluster.write(file);
        for (NodeInfo node : nodes) {
            start(node);
        }
        found();
    }

    NodeProcess.Config configOf(NodeInfo node) {
        return configOf(node, file);
    }

    private NodeProcess.Config configOf(NodeInfo node, Path clusterFile) {
        return new NodeProcess.Config(
                clusterFile, node, node.address(), folder.resolve(node.name()), folder.resolve("marks"), Rigging.NONE);
    }

    public NodeProcess process(int index) {
        return running.get(nodes.get(index));
    }

    public void start(NodeInfo node) throws IOException {
        start(node, file);
    }

    public void start(NodeInfo node, Path clusterFile) throws IOException {
        running.put(node, NodeProcess.start(configOf(node, clusterFile), bugs::add));
    }

    public void stop(NodeInfo node) {
        running.remove(node).close();
    }

    /** Returns what puts every node back on an image of its disk as it is now. No node can notice that. */
    public AutoCloseable takeImages(Path images) throws IOException {
        nodes.forEach(this::stop);
        for (NodeInfo node : nodes) {
            Path image = Files.createDirectories(images.resolve(node.name()));
            try (Stream<Path> files = Files.list(folder.resolve(node.name()))) {
                for (Path file : files.toList()) {
                    Files.copy(file, image.resolve(file.getFileName()), LinkOption.NOFOLLOW_LINKS);
                }
            }
            start(node);
        }
        return () -> {
            nodes.forEach(this::stop);
            Files.move(folder.resolve("marks"), images.resolve("marks"));
            for (NodeInfo node : nodes) {
                Path data = folder.resolve(node.name());
                Files.move(data, images.resolve("lost-" + node.name()));
                try (var origin = new FolderOrigin(Files.move(images.resolve(node.name()), data))) {
                    origin.start();
                }
                start(node);
            }
        };
    }

    public void change(RosterChange change) {
        var problem = new CompletableFuture<String>();
        NodeProcess through = process(0);
        through.loop()
                .execute(() -> new RosterEditor(through.node().rpc(), cluster.seedIds(), known -> {})
                        .apply(change, problem::complete));
        assertThat(problem.join()).isNull();
    }

    @Override
    public void close() {
        running.values().forEach(NodeProcess::close);
        assertThat(bugs).isEmpty();
    }

    private void found() throws IOException {
        var servers = Map.of("east", new Site("z", "r0"), "west", new Site("z", "r1"), "spare", new Site("z", "r2"));
        var problem = new CompletableFuture<String>();
        try (var loop = ClientLoop.open(cluster)) {
            loop.eventLoop()
                    .execute(() -> new Founder(
                                    loop.rpc(),
                                    cluster.seedIds(),
                                    node -> loop.transport().addresses().put(node.id(), node.address()))
                            .found(nodes, servers, SHARDS, problem::complete));
            assertThat(problem.join()).isNull();
        }
    }
}
