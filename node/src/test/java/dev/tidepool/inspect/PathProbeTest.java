package dev.tidepool.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Network;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PathProbeTest {
    @ParameterizedTest
    @CsvSource({"9000, false", "1345, true", "0, false"})
    void onlyAPathThatPassesSmallRequestsAloneIsBlamed(int mostBytes, boolean blamed) {
        var pool = new Pool(1, 7, 7, 1, 0);
        SimHost host = pool.network.start(-5);
        var rpc = new Rpc(new Narrow(host, mostBytes), host, new SplittableRandom(1));
        assertThat(pool.<Boolean>await(done -> PathProbe.dropsLargeDatagrams(rpc, pool.id(0), done)))
                .isEqualTo(blamed);
    }

    private record Narrow(Network network, int mostBytes) implements Network {
        @Override
        public void send(int node, byte[] request) {
            if (request.length <= mostBytes) {
                network.send(node, request);
            }
        }

        @Override
        public void onRequest(RequestListener listener) {
            network.onRequest(listener);
        }

        @Override
        public void onReply(ReplyListener listener) {
            network.onReply(listener);
        }
    }
}
