package dev.tidepool.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.cli.local.Loopback;
import dev.tidepool.csv.Node;
import dev.tidepool.env.Network;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.Rigging;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.LinkFilter;
import dev.tidepool.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class OperatorTest {
    /** Three of the seven seeds lack each change, so luck would pass fewer than one run in 50,000. */
    private static final int CHANGES = 20;

    private final List<NodeProcess> running = new ArrayList<>();
    private final List<Throwable> bugs = new CopyOnWriteArrayList<>();

    @TempDir
    Path folder;

    @AfterEach
    void stopNodes() {
        running.forEach(NodeProcess::close);
        assertThat(bugs).isEmpty();
    }

    @Test
    void aCommandSeesTheLastOnesChangeBeforeGossipHasSpreadIt() throws IOException, InterruptedException {
        ClusterFile cluster = foundAndCutAllLinks();
        for (long round = 1; round <= CHANGES; round++) {
            try (var first = new Operator(cluster)) {
                first.change(new RosterChange().set("round", Long.toString(round)));
            }
            try (var next = new Operator(cluster)) {
                assertThat(next.setting("round", 0)).isEqualTo(round);
            }
        }
    }

    @Test
    void andIfTheFourNodesThatConfirmedItAreSilent() throws IOException, InterruptedException {
        ClusterFile cluster = foundAndCutAllLinks();
        try (var first = new Operator(cluster)) {
            first.change(new RosterChange().set("round", "1"));
        }
        List<NodeProcess> informed = running.stream()
                .filter(node ->
                        node.loop().call(() -> node.node().roster().view().number("round", 0)) == 1)
                .toList();
        assertThat(informed).hasSize(4);
        informed.forEach(NodeProcess::close);
        running.removeAll(informed);

        try (var next = new Operator(cluster)) {
            long seen = next.setting("round", 0);
            KnownBug.expect(
                    "command-misses-last-change",
                    "the setting",
                    () -> assertThat(seen).as("the setting").isEqualTo(1));
        }
    }

    private ClusterFile foundAndCutAllLinks() throws IOException, InterruptedException {
        List<Node> nodes = Loopback.place(IntStream.rangeClosed(1, 7)
                .mapToObj(n -> new Node("n" + n, "z", "r" + n, "m" + n, ""))
                .toList());
        List<NodeInfo> infos = nodes.stream().map(Topology::infoOf).toList();
        List<Integer> ids = infos.stream().map(NodeInfo::id).toList();
        Path file = folder.resolve("cluster");
        ClusterFile cluster = ClusterFile.generate(1, /* testing= */ true, Topology.seedsOf(nodes));
        cluster.write(file);
        var cut = new AtomicBoolean();
        var faults = new Rigging() {
            @Override
            public Network network(Transport socket, int node) {
                return socket.node(
                        node, (peer, direction) -> cut.get() && ids.contains(peer) ? LinkFilter.DROP : LinkFilter.PASS);
            }
        };
        for (NodeInfo node : infos) {
            var config = new NodeProcess.Config(
                    file, node, node.address(), folder.resolve(node.name()), folder.resolve("marks"), faults);
            running.add(NodeProcess.start(config, bugs::add));
        }
        try (var operator = new Operator(cluster)) {
            new Founding(operator).found(nodes, List.of());
        }
        for (NodeInfo node : infos) {
            awaitShards(cluster, node);
        }
        cut.set(true);
        return cluster;
    }

    /** A copy that lacks them would be passed over anyway. */
    private static void awaitShards(ClusterFile cluster, NodeInfo node) throws IOException, InterruptedException {
        try (var operator = new Operator(cluster)) {
            while (!operator.fromRoster(Shards::allRecorded)) {
                Thread.sleep(Wait.QUICK_POLL_MS);
                operator.connection.awaitRosters(List.of(node), Duration.ofMinutes(1));
            }
        }
    }
}
