package dev.tidepool.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.local.Loopback;
import dev.tidepool.csv.Node;
import dev.tidepool.env.Network;
import dev.tidepool.lead.Lead;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.Rigging;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CanaryTest {
    @Test
    void aNodeThatVotesButDoesNotLeadFails(@TempDir Path folder) throws IOException, InterruptedException {
        List<Node> nodes = Loopback.place(IntStream.rangeClosed(1, 7)
                .mapToObj(n -> new Node("n" + n, "z", "r" + n, "m" + n, ""))
                .toList());
        ClusterFile cluster = ClusterFile.generate(1, /* testing= */ true, Topology.seedsOf(nodes));
        cluster.write(folder.resolve("cluster"));
        var running = new ArrayList<NodeProcess>();
        var bugs = new CopyOnWriteArrayList<Throwable>();
        try (var operator = new Operator(cluster)) {
            for (Node node : nodes) {
                running.add(NodeProcess.start(
                        new NodeProcess.Config(
                                folder.resolve("cluster"),
                                Topology.infoOf(node),
                                node.address(),
                                folder.resolve(node.name()),
                                folder.resolve("marks"),
                                new DeafToTries()),
                        bugs::add));
            }
            new Founding(operator).found(nodes, List.of());
            List<Integer> ids =
                    nodes.stream().map(node -> NodeInfo.idOf(node.name())).toList();

            assertThat(new Canary(operator).test(ids.get(0), ids.subList(1, 7)))
                    .contains("a promote that it leads is not granted");
        } finally {
            running.forEach(NodeProcess::close);
        }
        assertThat(bugs).isEmpty();
    }

    private static final class DeafToTries implements Rigging {
        @Override
        public Network network(Transport socket, int node) {
            Network real = socket.node(node, null);
            return new Network() {
                @Override
                public void send(int to, byte[] request) {
                    real.send(to, request);
                }

                @Override
                public void onRequest(RequestListener listener) {
                    real.onRequest((caller, request) -> {
                        if (request[0] != Lead.TRY.code()) {
                            listener.heard(caller, request);
                        }
                    });
                }

                @Override
                public void onReply(ReplyListener listener) {
                    real.onReply(listener);
                }
            };
        }
    }
}
