package dev.tidepool.cli.stored;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.local.Loopback;
import dev.tidepool.csv.Node;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.Rigging;
import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** Seven nodes in this JVM, on the data folders and the cluster file of one folder. */
final class Shelf implements AutoCloseable {
    static final String CLUSTER = "cluster";
    static final String LOCATIONS = "locations";
    static final String BACKUP = "backup";

    final List<NodeProcess> processes = new ArrayList<>();

    private final List<NodeProcess.Config> configs;
    private final List<Throwable> bugs = new CopyOnWriteArrayList<>();

    /** Marks go into the folder's sibling, so that they are no part of a sample. */
    Shelf(Path folder, List<Node> nodes) throws IOException {
        configs = nodes.stream().map(node -> configOf(folder, node)).toList();
        for (NodeProcess.Config config : configs) {
            processes.add(NodeProcess.start(config, bugs::add));
        }
    }

    void reboot(int index, ClusterFile file) throws IOException {
        NodeProcess.Config config = configs.get(index);
        processes.get(index).close();
        Files.delete(DiskStore.markPath(
                config.markDir(), file.clusterId(), config.self().id()));
        processes.set(index, NodeProcess.start(config, bugs::add));
    }

    static NodeProcess.Config configOf(Path folder, Node node) {
        return new NodeProcess.Config(
                folder.resolve(CLUSTER),
                Topology.infoOf(node),
                node.address(),
                folder.resolve(node.name()),
                folder.resolveSibling("marks"),
                Rigging.NONE);
    }

    static List<Node> nodesOn(String host) throws IOException {
        List<Node> nodes = IntStream.rangeClosed(1, Seat.PER_CELL)
                .mapToObj(n -> new Node("n" + n, "z", "r" + n % 4, "m" + n, ""))
                .toList();
        return Loopback.place(nodes).stream()
                .map(node -> new Node(
                        node.name(),
                        node.zone(),
                        node.rack(),
                        node.machine(),
                        host + ":" + AddressBook.parse(node.address()).getPort()))
                .toList();
    }

    @Override
    public void close() {
        processes.forEach(NodeProcess::close);
        if (!bugs.isEmpty()) {
            throw new IllegalStateException("a node found a bug", bugs.get(0));
        }
    }
}
