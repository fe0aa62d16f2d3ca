package dev.tidepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.server.InProcessCluster;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.ClusterFile.Seed;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientLoopTest {
    @Test
    void theRemovalsInAReplacedFileCountAtOnce() throws IOException {
        var file =
                ClusterFile.generate(1, true, List.of(new Seed("lost", "127.0.0.1:9"), new Seed("n2", "127.0.0.2:9")));
        try (var loop = ClientLoop.open(file)) {
            loop.takeNodes(file.withRemoved(List.of("lost")));
            assertThat(loop.eventLoop()
                            .call(() -> Stream.of("lost", "n2")
                                    .filter(name -> loop.transport().addresses().get(NodeInfo.idOf(name)) != null)
                                    .toList()))
                    .containsExactly("n2");
        }
    }

    @Test
    void aRemovalOutlastsARestartOnAFileThatLacksIt(@TempDir Path folder) throws IOException, InterruptedException {
        var old =
                ClusterFile.generate(1, true, List.of(new Seed("lost", "127.0.0.1:9"), new Seed("n2", "127.0.0.2:9")));
        Path file = folder.resolve("cluster");
        Path locations = folder.resolve("locations");
        old.write(file);
        try (var client = TidepoolClient.builder().locationsFile(locations).open(file)) {
            client.saveLocations();
            old.withRemoved(List.of("lost")).write(file);
            while (!ClientInternals.ignoredNodesIn(locations).contains("lost")) {
                Thread.sleep(50);
            }
        }

        old.write(file);
        try (var client = TidepoolClient.builder().locationsFile(locations).open(file)) {
            assertThat(client.home.transport().addresses().get(NodeInfo.idOf("lost")))
                    .isNull();
        }
    }

    @Test
    void addressesAreThereToSaveBeforeTheFirstFetchEnds(@TempDir Path folder) throws IOException {
        try (var cluster = new InProcessCluster(folder)) {
            NodeInfo seed = cluster.nodes.get(0);
            cluster.stop(seed);
            try (var loop = ClientLoop.open(cluster.cluster)) {
                assertThat(loop.eventLoop().call(loop::knownNodes)).isEqualTo(cluster.cluster.seeds());
                var whileFetching = new AtomicReference<List<Seed>>(List.of());
                loop.onNewAddress(() -> {
                    if (!loop.directory().loaded()) {
                        whileFetching.set(loop.knownNodes());
                    }
                });

                cluster.start(seed);
                loop.ready().join();

                assertThat(whileFetching.get())
                        .containsExactlyInAnyOrderElementsOf(cluster.nodes.stream()
                                .map(node -> new Seed(node.name(), node.address()))
                                .toList());
            }
        }
    }
}
