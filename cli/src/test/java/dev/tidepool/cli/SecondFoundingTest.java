package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.Folders;
import dev.tidepool.cli.local.Loopback;
import dev.tidepool.csv.Node;
import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecondFoundingTest {
    @TempDir
    Path folder;

    @Test
    void aClusterThatLostAllItsDataIsNotFoundedAgainIfItsFileOrItsMachinesRemember() throws IOException {
        try (var yard = new Yard(folder)) {
            Path topology = folder.resolve("nodes.csv");
            ClusterFile file = ClusterFile.read(yard.file);
            Path earlyCopy = folder.resolve("early");
            file.at(ClusterFile.Stage.UNFOUNDED).write(earlyCopy);
            yard.ok("init", topology);

            yard.ok("down");
            yard.reboot();
            Folders.delete(folder.resolve("cluster.nodes"));
            yard.ok(Yard.UP + " --no-api --topology", topology);
            assertThat(Run.of("init", topology, "--cluster", earlyCopy).exitCode())
                    .isEqualTo(Exit.BAD_INPUT);

            yard.ok("down");
            for (Node node : Node.read(topology)) {
                DiskStore.forget(DiskStore.defaultMarkDir(), file.clusterId(), NodeInfo.idOf(node.name()));
            }
            yard.ok(Yard.UP + " --no-api");
            assertThat(yard.run("init", topology).exitCode()).isEqualTo(Exit.BAD_INPUT);
        }
    }

    @Test
    void noClusterFileIsMadeWhereANodeHadADiskThatIsNotMounted() throws IOException {
        Path point = Files.createDirectory(folder.resolve("disk")).toRealPath();
        Path notes = Files.createDirectories(Path.of(System.getProperty("user.home"), ".local/state/tidepool"));
        Path note = Files.writeString(Files.createTempFile(notes, "test", ".mount"), point.toString());
        try {
            Run.of("init", topology(), "--no-wait", "--cluster", point.resolve("cluster"))
                    .exitsWith(Exit.BAD_INPUT);
            Run.of("up", "--cluster", point.resolve("tidepool/cluster")).exitsWith(Exit.BAD_INPUT);
            Run.of("up", "--cluster", folder.resolve("cluster"), "--data", point)
                    .exitsWith(Exit.BAD_INPUT);
            assertThat(point).isEmptyDirectory();
        } finally {
            Files.delete(note);
        }
    }

    @Test
    void theSecondInitRemembersThatTheClusterIsForARestore() throws IOException {
        Path file = folder.resolve("cluster");
        Path topology = topology();
        Path servers = Files.writeString(folder.resolve("servers.csv"), "server,zone,rack\ns1,z,r1\n");
        Run.of("init", topology, "--no-wait", "--for-restore", "--max-volumes", 100, "--cluster", file)
                .exitsWith(Exit.OK);
        try {
            Run.of("up", "--replicas", 1000, "--no-rehearsal", "--no-api", "--topology", topology, "--cluster", file)
                    .exitsWith(Exit.OK);
            Run.of("init", topology, "--servers", servers, "--cluster", file).exitsWith(Exit.OK);
            assertThat(Run.of("create", "v", "s1", "--cluster", file).exitsWith(Exit.OK))
                    .containsPattern("epoch \\d{16}");
            Path identity = folder.resolve("cluster.nodes/n1." + NodeInfo.idOf("n1") + "/data/store.id");
            assertThat(Files.getPosixFilePermissions(identity))
                    .as("a node's files are private")
                    .hasSize(2);
        } finally {
            Run.of("down", "--erase", "--cluster", file).exitsWith(Exit.OK);
        }
    }

    private Path topology() throws IOException {
        Path topology = folder.resolve("nodes.csv");
        Node.write(
                topology,
                Loopback.place(IntStream.rangeClosed(1, 7)
                        .mapToObj(n -> new Node("n" + n, "z", "r" + n % 4, "m" + n, ""))
                        .toList()));
        return topology;
    }
}
