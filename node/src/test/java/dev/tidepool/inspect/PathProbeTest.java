package dev.tidepool.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Network;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PathProbeTest {
    @ParameterizedTest
    @CsvSource({"9000, false", "1345, true", "0, false"})
    void onlyAPathThatPassesSmallRequestsAloneIsBlamed(int mostBytes, boolean blamed) {
        var pool = new Pool(1, 7, 7, 1, 0);
        SimHost host = pool.network.start(-5);
        var rpc = new Rpc(new Path(host, bytes -> bytes <= mostBytes), host, new SplittableRandom(1));
        assertThat(pool.<Boolean>await(done -> PathProbe.dropsLargeDatagrams(rpc, pool.id(0), done)))
                .isEqualTo(blamed);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 0.5, 0.7})
    void lossIsNeverBlamedOnTheSize(double ofEachDatagram) {
        var pool = new Pool(1, 7, 7, 1, 0);
        SimHost host = pool.network.start(-5);
        var random = new SplittableRandom(1);
        IntPredicate returns = bytes -> random.nextDouble() < Math.pow(1 - ofEachDatagram, bytes > 1_200 ? 4 : 2);
        var rpc = new Rpc(new Path(host, returns), host, random);
        for (int probe = 0; probe < 100; probe++) {
            assertThat(pool.<Boolean>await(done -> PathProbe.dropsLargeDatagrams(rpc, pool.id(0), done)))
                    .isFalse();
        }
    }

    private record Path(Network network, IntPredicate passes) implements Network {
        @Override
        public void send(int node, byte[] request) {
            if (passes.test(request.length)) {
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
