package dev.tidepool.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.transport.ClusterFile;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FoundingTest {
    @Test
    void aSilentSeedThatTheTopologyLacksIsNamed() throws IOException {
        try (var silent = new DatagramSocket(0, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
            List<Node> nodes = IntStream.rangeClosed(1, 8)
                    .mapToObj(n -> new Node("n" + n, "z", "r" + n, "m" + n, "127.0.0.1:" + silent.getLocalPort()))
                    .toList();
            try (var operator = new Operator(ClusterFile.generate(1, false, Topology.seedsOf(nodes)))) {
                assertThatThrownBy(() -> new Founding(operator).found(nodes.subList(0, 7), List.of()))
                        .isInstanceOf(BadInputException.class)
                        .hasMessageContaining("nor running: n8.");
            }
        }
    }
}
