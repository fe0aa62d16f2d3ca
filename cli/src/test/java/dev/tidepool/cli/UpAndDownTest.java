package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.Loopback;
import dev.tidepool.csv.Node;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.AddressBook;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpAndDownTest {
    @TempDir
    Path folder;

    @Test
    void anotherClustersFolderIsRefusedAndItsFileKept() throws IOException {
        try (var yard = new Yard(folder)) {
            Path other = folder.resolve("other");
            ClusterFile.generate(1, false, ClusterFile.read(yard.file).seeds()).write(other);
            Path data = folder.resolve("cluster.nodes");

            Run.of("down", "--erase", "--cluster", other, "--data", data).exitsWith(Exit.BAD_INPUT);
            Run.of("up", "--cluster", other, "--data", data).exitsWith(Exit.BAD_INPUT);
            assertThat(other).exists();
            yard.ok("create v s1");
        }
    }

    @Test
    void everyPortIsOpenOnceUpHasRestartedTheNodes() throws IOException {
        try (var yard = new Yard(folder)) {
            List<Node> nodes = Node.read(folder.resolve("nodes.csv"));
            yard.ok("down");
            yard.ok(Yard.UP);
            assertThat(nodes).hasSize(7);
            for (Node node : nodes) {
                try (var socket = new Socket()) {
                    assertThatCode(() -> socket.connect(AddressBook.resolve(node.address())))
                            .as(node.name())
                            .doesNotThrowAnyException();
                }
            }
        }
    }

    @Test
    void aSuccessorMayTakeTheAddressOfANodeThatRanHere() throws IOException {
        try (var yard = new Yard(folder)) {
            yard.ok("down --node n7");
            Path topology = folder.resolve("nodes.csv");
            Files.writeString(topology, Files.readString(topology).replace("\nn7,", "\nn8,"));
            yard.ok(Yard.UP + " --machine m7 --topology", topology);
            assertThat(yard.ok(Yard.UP)).startsWith("7 nodes are running (0 started now)");
        }
    }

    @Test
    void aClusterFileKeepsItsLinkItsModeAndItsRemovedNodesWhenItIsRewritten() throws IOException {
        Path real = folder.resolve("real");
        ClusterFile file = ClusterFile.generate(1, false, List.of(new ClusterFile.Seed("n 1", "127.0.0.1:1")));
        file.write(real);
        Files.setPosixFilePermissions(real, PosixFilePermissions.fromString("rw-r-----"));
        file.withRemoved(List.of("n 1")).write(Files.createSymbolicLink(folder.resolve("link"), real));

        assertThat(Files.getPosixFilePermissions(real)).isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
        try (var book = AddressBook.of(ClusterFile.read(real))) {
            assertThat(book.has(NodeInfo.idOf("n 1"))).isFalse();
        }
    }

    @Test
    void aFoundingThatFailedIsFinishedByTheNextUp() throws IOException {
        Path file = folder.resolve("cluster");
        Path topology = folder.resolve("nodes.csv");
        List<Node> nodes = IntStream.rangeClosed(1, 7)
                .mapToObj(n -> new Node("n" + n, "z", "r" + n % 4, "m" + n, ""))
                .toList();
        Node.write(topology, Loopback.place(nodes));
        Path servers = Files.writeString(folder.resolve("servers.csv"), "server,zone,rack\ns1,z,r1\n");
        // A folder in the place of the list of nodes stops the first run just after it has written the cluster file.
        Path obstacle = Files.createDirectories(folder.resolve("cluster.nodes/nodes.csv.draft"));
        Run first = Run.of("up", "--max-volumes", 100, "--servers", servers, "--topology", topology, "--cluster", file);
        assertThat(first.exitCode()).isNotEqualTo(Exit.OK);
        assertThat(file).exists();
        Files.delete(obstacle);

        try {
            Run.of("up", "--replicas", 1000, "--no-rehearsal", "--topology", topology, "--cluster", file)
                    .exitsWith(Exit.OK);
            Run.of("create", "v", "s1", "--cluster", file).exitsWith(Exit.OK);
        } finally {
            Run.of("down", "--erase", "--cluster", file).exitsWith(Exit.OK);
        }
    }
}
