package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.admin.Topology;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.local.Loopback;
import dev.tidepool.csv.Node;
import dev.tidepool.server.disk.DiskStore;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Node processes that a test runs with the commands of the runbooks. The first 7 found the cluster. */
final class Yard implements AutoCloseable {
    /** No test here depends on warm code, which would cost each node seconds of CPU. */
    static final String UP = "up --replicas 1000 --no-rehearsal";

    final Path file;

    private final Path folder;

    Yard(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        file = folder.resolve("cluster");
        Path servers = Files.writeString(folder.resolve("servers.csv"), "server,zone,rack\ns1,z,r1\ns2,z,r2\n");
        run(UP + " --max-volumes 100 --servers", servers, "--topology", placed(1, 2, 3, 4, 5, 6, 7))
                .exitsWith(Exit.OK);
    }

    Run run(String line, Object... more) {
        return Run.of(Stream.of(line.split(" ", -1), more, new Object[] {"--cluster", file})
                .flatMap(Arrays::stream)
                .toArray());
    }

    String ok(String line, Object... more) {
        return run(line, more).exitsWith(Exit.OK);
    }

    /** Repeats a command that only looks, until it finds nothing wrong. */
    void awaitOk(String line) throws InterruptedException {
        await(line, () -> run(line).exitCode() == Exit.OK);
    }

    static void await(String what, BooleanSupplier condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
        while (!condition.getAsBoolean()) {
            assertThat(Instant.now()).as("the wait for " + what).isBefore(deadline);
            Thread.sleep(200);
        }
    }

    /** Starts these nodes at addresses that are new to the cluster. */
    void startAtNewAddresses(int... numbers) throws IOException {
        ok(UP + " --topology", placed(numbers));
    }

    /** Starts the first 7 nodes at new addresses, which the cluster file gets too. */
    void startAllElsewhere() throws IOException {
        Path topology = placed(1, 2, 3, 4, 5, 6, 7);
        List<ClusterFile.Seed> seeds = Topology.readAddressed(topology).stream()
                .limit(3)
                .map(node -> new ClusterFile.Seed(node.name(), node.address()))
                .toList();
        ClusterFile.read(file).withSeeds(seeds).write(file);
        ok(UP + " --topology", topology);
    }

    /** Starts these nodes where they were. */
    void start(int... numbers) {
        ok(UP + " --machine", IntStream.of(numbers).mapToObj(n -> "m" + n).collect(Collectors.joining(",")));
    }

    /** The first 7 nodes, which are stopped, lose their marks. */
    void reboot() throws IOException {
        for (int n = 1; n <= 7; n++) {
            reboot(n);
        }
    }

    void reboot(int number) throws IOException {
        long cluster = ClusterFile.read(file).clusterId();
        Files.delete(DiskStore.markPath(DiskStore.defaultMarkDir(), cluster, NodeInfo.idOf("n" + number)));
    }

    /** Creates v0, v1 and so on, with s1 as the primary and s2 as the secondary. */
    void createVolumes(int count) throws IOException {
        String rows =
                IntStream.range(0, count).mapToObj(i -> "v" + i + ",s1,s2\n").collect(Collectors.joining());
        ok("create --csv", Files.writeString(folder.resolve("volumes.csv"), "volume,primary,secondary\n" + rows));
    }

    @Override
    public void close() {
        ok("down --erase");
    }

    private Path placed(int... numbers) throws IOException {
        List<Node> wanted = IntStream.of(numbers)
                .mapToObj(n -> new Node("n" + n, "z", "r" + n % 4, "m" + n, ""))
                .toList();
        Path topology = folder.resolve("nodes.csv");
        Node.write(topology, Loopback.place(wanted));
        return topology;
    }
}
