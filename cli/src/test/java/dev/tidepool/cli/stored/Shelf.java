package dev.tidepool.cli.stored;

import dev.tidepool.cell.Seat;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.local.Loopback;
import dev.tidepool.csv.Node;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.transport.AddressBook;
import java.io.IOException;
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

    private final List<Throwable> bugs = new CopyOnWriteArrayList<>();

    /** Marks go into the folder's sibling, so that they are no part of a sample. */
    Shelf(Path folder, List<Node> nodes) throws IOException {
        for (Node node : nodes) {
            processes.add(NodeProcess.start(configOf(folder, node), bugs::add));
        }
    }

    static NodeProcess.Config configOf(Path folder, Node node) {
        return new NodeProcess.Config(
                folder.resolve(CLUSTER),
                Topology.infoOf(node),
                node.address(),
                folder.resolve(node.name()),
                folder.resolveSibling("marks"),
                null);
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
