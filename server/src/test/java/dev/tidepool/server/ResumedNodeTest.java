package dev.tidepool.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.client.ClientLoop;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.DiskVerdict;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real node, and a file in the place of the hypervisor's VMClock device. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResumedNodeTest {
    private static final long HAS_COUNTER = 1 << 8;

    @TempDir
    Path folder;

    private final CompletableFuture<Throwable> halt = new CompletableFuture<>();
    private NodeProcess.Config config;

    @BeforeEach
    void configure() throws IOException {
        var random = ThreadLocalRandom.current();
        String address = "127." + random.nextInt(1, 255) + "." + random.nextInt(255) + ".1:7400";
        var self = new NodeInfo("n1", new Site("z", "r"), "m", address);
        Path file = folder.resolve("cluster");
        ClusterFile.generate(1, false, List.of(new ClusterFile.Seed(self.name(), address)))
                .write(file);
        config = new NodeProcess.Config(
                file,
                self,
                address,
                folder.resolve("data"),
                folder.resolve("marks"),
                Rigging.NONE,
                folder.resolve("vmclock"));
        setDevice(HAS_COUNTER, 0, 7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumedNodeAnswersNobodyAndHalts(boolean asksItself) throws IOException {
        try (NodeProcess node = NodeProcess.start(config, halt::complete);
                ClientLoop client = ClientLoop.open(node.cluster())) {
            EventLoop loop = asksItself ? node.loop() : client.eventLoop();
            Rpc rpc = asksItself ? node.node().rpc() : client.rpc();
            if (asksItself) {
                client.close(); // A reply to it would halt the node first.
            }
            assertThat(isAnswered(loop, rpc)).isTrue();

            setDevice(HAS_COUNTER, 1, 8);
            assertThat(isAnswered(loop, rpc)).isFalse();
            assertThat(halt.join()).hasMessageContaining("resumed from a snapshot");
        }
    }

    @Test
    void liveMigrationAndADeviceThatDoesNotCountChangeNothing() throws IOException {
        try (NodeProcess node = NodeProcess.start(config, halt::complete)) {
            setDevice(HAS_COUNTER, 1, 7);
            assertThat(isAnswered(node.loop(), node.node().rpc())).isTrue();
        }
        setDevice(0, 1, 7);
        try (NodeProcess node = NodeProcess.start(config, halt::complete)) {
            setDevice(0, 2, 8);
            assertThat(isAnswered(node.loop(), node.node().rpc())).isTrue();
        }
    }

    @Test
    void startAfterAResumeIsAReboot() throws IOException {
        assertThat(verdictOfAStart()).isEqualTo(DiskVerdict.EMPTY);
        assertThat(verdictOfAStart()).isEqualTo(DiskVerdict.WHOLE);
        setDevice(HAS_COUNTER, 1, 8);
        assertThat(verdictOfAStart()).isEqualTo(DiskVerdict.NO_MARK);
        assertThat(verdictOfAStart()).isEqualTo(DiskVerdict.WHOLE);
    }

    @Test
    void aDeviceThatCannotBeOpenedStopsNoStart() throws IOException {
        Files.delete(config.vmClock());
        Files.createSymbolicLink(config.vmClock(), config.vmClock());
        assertThat(verdictOfAStart()).isEqualTo(DiskVerdict.EMPTY);
    }

    private DiskVerdict verdictOfAStart() throws IOException {
        try (NodeProcess node = NodeProcess.start(config, halt::complete)) {
            return node.loop().call(() -> node.store().verdict());
        }
    }

    private boolean isAnswered(EventLoop loop, Rpc rpc) {
        var answered = new CompletableFuture<Boolean>();
        var unused = halt.thenRun(() -> answered.complete(false));
        var read = new Prepare(1, -1, Ballot.NONE, 0, null, null);
        List<Integer> node = List.of(config.self().id());
        loop.execute(() -> rpc.ask(
                node,
                Consensus.PREPARE,
                Priority.FAILOVER,
                read,
                Timeouts.PATIENT_NS,
                reply -> answered.complete(reply != null)));
        return answered.join();
    }

    private void setDevice(long flags, long disruptions, long generation) throws IOException {
        ByteBuffer page = ByteBuffer.allocate(4_096).order(ByteOrder.LITTLE_ENDIAN);
        page.put(new byte[] {'V', 'C', 'L', 'K'}).putInt(page.capacity()).putShort((short) 1);
        page.putLong(16, disruptions).putLong(24, flags).putLong(104, generation);
        Files.write(config.vmClock(), page.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
}
