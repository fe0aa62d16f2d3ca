package dev.tidepool.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.ClientLoop;
import dev.tidepool.client.Operations;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.transport.KernelRandom;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.transport.LinkFilter;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The public client against real nodes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientAndNodesTest {
    private static final int BUSY_WATCHES = 3;
    private static final Bytes KEY = Bytes.utf8("lease");
    private static final VolumeRecord WEST_ALONE = new VolumeRecord(2, "west", null);

    @TempDir
    Path folder;

    private InProcessCluster cluster;
    private TidepoolClient client;
    private Operations<Reply> ask;

    @BeforeEach
    void start() throws IOException {
        cluster = new InProcessCluster(folder);
        client = TidepoolClient.open(cluster.file);
        ask = client.blocking();
        assertThat(client.create(new NewVolume("v", "east", "west")).join().status())
                .isEqualTo(Creation.Status.CREATED);
    }

    @AfterEach
    void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void volumeFailsOverAndIsDeleted() {
        ok(ask.put("v", "east", 1, KEY, Bytes.utf8("a")));
        assertThat(ok(ask.promote("v", "west", 1)).record()).isEqualTo(WEST_ALONE);
        assertThat(ask.check("v", "east", 1)).isInstanceOfSatisfying(Reply.Refused.class, refused -> {
            assertThat(refused.why()).isEqualTo(Verdict.REFUSED);
            assertThat(refused.record()).isEqualTo(WEST_ALONE);
        });
        ok(ask.cas("v", KEY, Bytes.utf8("a"), Bytes.utf8("b")));
        assertThat(ok(ask.get("v", KEY)).values()).containsExactly(Bytes.utf8("b"));
        assertThat(ok(ask.attach("v", "west", 2, "spare")).record()).isEqualTo(new VolumeRecord(3, "west", "spare"));
        ok(ask.delete("v"));
        assertThat(ask.read("v"))
                .isInstanceOfSatisfying(
                        Reply.NotApplied.class,
                        gone -> assertThat(gone.reason()).isEqualTo(Reply.Reason.NO_SUCH_VOLUME));
    }

    @Test
    void idsAndBallotsComeFromNoGeneratorThatASnapshotWouldCopy() throws IOException {
        try (ClientLoop home = ClientLoop.open(cluster.cluster)) {
            assertThat(List.of(
                            home.rpc().random(), cluster.process(0).node().rpc().random()))
                    .hasOnlyElementsOfType(KernelRandom.class);
        }
    }

    @Test
    void bulkCreationReportsOnEachVolumeInOrder() {
        var volumes = new ArrayList<>(List.of(new NewVolume("v", "east", "west"), new NewVolume("w", "nobody", null)));
        IntStream.range(0, 300).forEach(i -> volumes.add(new NewVolume("bulk" + i, "east", "west")));
        List<Creation.Status> ends = client.createAll(volumes, ended -> {}).join().stream()
                .map(Creation::status)
                .toList();
        assertThat(ends).startsWith(Creation.Status.EXISTS, Creation.Status.FAILED);
        assertThat(ends.subList(2, 302)).containsOnly(Creation.Status.CREATED);
    }

    @Test
    void restartedServerPromotesFromItsSavedLocationsWithTheOnlySeedDown() throws IOException {
        var options = TidepoolClient.builder().locationsFile(folder.resolve("locations"));
        Files.writeString(folder.resolve("locations"), "damaged, and so passed over");
        try (var before = options.open(cluster.file)) {
            ok(before.hold("v").join());
            before.saveLocations();
        }
        cluster.nodes.subList(0, 3).forEach(cluster::stop);
        try (var after = options.open(cluster.file)) {
            assertThat(ok(after.promote("v", "west", 1).join()).record()).isEqualTo(WEST_ALONE);
        }
    }

    @Test
    void theLocationsAreSavedAfterAFailureAfterAChangeAndAtClose() throws IOException, InterruptedException {
        Path file = folder.resolve("later/locations");
        Files.createFile(folder.resolve("later"));
        try (var server =
                TidepoolClient.builder().rehearse(false).locationsFile(file).open(cluster.file)) {
            ok(server.hold("v").join());
            Thread.sleep(2_500); // A save is due, and fails.
            Files.delete(folder.resolve("later"));
            Files.createDirectory(folder.resolve("later"));
            while (!textOf(file).contains("east")) {
                Thread.sleep(50);
            }

            ok(client.blocking().delete("v"));
            client.create(new NewVolume("v", "west", null)).join();
            ok(server.read("v").join());
            while (textOf(file).contains("east")) {
                Thread.sleep(50);
            }

            client.create(new NewVolume("held-last", "west", null)).join();
            ok(server.hold("held-last").join());
        }
        assertThat(textOf(file)).contains("held-last");

        try (var server =
                TidepoolClient.builder().rehearse(false).locationsFile(file).open(cluster.file)) {
            ok(server.hold("v").join());
            ok(server.hold("held-last").join());
            ClientInternals.of(server).loop().ready().join();
            server.saveLocations();
            Files.delete(file);
        }
        assertThat(textOf(file)).contains("held-last");
    }

    @Test
    void listenersThatWaitForReadsHoldUpNoFuture() throws IOException, InterruptedException {
        var inListener = new CountDownLatch(BUSY_WATCHES);
        var release = new CompletableFuture<Void>();
        var heard = new ArrayList<CompletableFuture<Void>>();
        ExecutorService threads = Executors.newFixedThreadPool(BUSY_WATCHES + 1);
        try (var server = TidepoolClient.builder()
                .rehearse(false)
                .timeout(Duration.ofHours(1))
                .callbacksOn(threads)
                .open(cluster.file)) {
            for (int i = 0; i < BUSY_WATCHES; i++) {
                var last = new CompletableFuture<Void>();
                heard.add(last);
                server.watch("v", record -> {
                    inListener.countDown();
                    release.join();
                    ok(server.read("v").join());
                    if (record.epoch() == 4) {
                        last.complete(null);
                    }
                });
            }
            inListener.await();
            var told = new LinkedBlockingQueue<Long>();
            server.watch("v", record -> told.add(record.epoch()));
            for (long epoch = 1; epoch <= 3; epoch++) {
                assertThat(told.take()).isEqualTo(epoch);
                ok(server.promote("v", "west", epoch).join());
            }
            release.complete(null);
            heard.forEach(CompletableFuture::join);
        } finally {
            release.complete(null);
            threads.shutdown();
        }
    }

    private static String textOf(Path file) throws IOException {
        return Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
    }

    @Test
    void restartedServerUsesWhicheverAddressWorksTheSavedOneOrItsFiles() throws IOException {
        var options = TidepoolClient.builder().rehearse(false).locationsFile(folder.resolve("locations"));
        try (var before = options.open(cluster.file)) {
            ok(before.hold("v").join());
            before.saveLocations();
        }
        try (var deaf = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            var stale = cluster.cluster.withSeeds(cluster.nodes.stream()
                    .map(node -> new ClusterFile.Seed(node.name(), "127.0.0.1:" + deaf.getLocalPort()))
                    .toList());
            try (var staleFile = options.open(stale)) {
                ok(staleFile.promote("v", "west", 1).join());
            }
            Files.delete(folder.resolve("locations"));
            try (var lost = options.open(stale)) {
                lost.saveLocations();
            }
            try (var staleLocations = options.open(cluster.file)) {
                ok(staleLocations.promote("v", "west", 1).join());
            }
        }
    }

    @Test
    void lookingForAnObstacleDoesNotMakeAGoodCredentialLookRefused() throws IOException {
        Credential good = Credential.issue(
                cluster.cluster, Role.SERVER, "west", 0, Instant.now().plusSeconds(3_600));
        try (var loop = ClientLoop.open(CredentialFile.of(cluster.cluster, good))) {
            var found = new CompletableFuture<List<String>>();
            loop.seekObstacles(found::complete);
            assertThat(found.join()).isEmpty();
        }
        NodeProcess seed = cluster.process(0);
        assertThat(seed.loop().call(() -> seed.node().access().refusals().sinceStart()))
                .isEmpty();
    }

    @Test
    void grantOutlivesARestartOfEveryNode() throws IOException {
        ok(ask.promote("v", "west", 1));
        cluster.nodes.forEach(cluster::stop);
        for (NodeInfo node : cluster.nodes) {
            cluster.start(node);
        }
        assertThat(ok(ask.read("v")).record()).isEqualTo(WEST_ALONE);
    }

    @Test
    void nodesTakeANewKeyFromTheFileWhileRunning() throws IOException {
        KeyRing both = cluster.cluster.keys().withNewKey(2);
        cluster.cluster.withKeys(both).write(cluster.file);
        try (var withNewKey = TidepoolClient.builder()
                .open(cluster.cluster.withKeys(both.activating(2).without(1)))) {
            ok(withNewKey.read("v").join());
        }
    }

    @Test
    void clientsOnOneLoopHaveTheirOwnLinksAndCannotEndIt() throws IOException {
        try (var loop = ClientLoop.open(cluster.cluster)) {
            var cutOff = TidepoolClient.builder()
                    .linkFilter((node, way) -> LinkFilter.DROP)
                    .openOn(loop);
            var inline = TidepoolClient.builder().callbacksOn(Runnable::run).openOn(loop);
            CompletableFuture<Reply> stuck = cutOff.promote("v", "east", 1);
            var onLoop = new CompletableFuture<Boolean>();
            ClientInternals.submit(inline, "v", Request.of(Transaction.READ, 10 * Scheduler.SECOND), reply -> {
                onLoop.complete(loop.eventLoop().isCurrent());
                inline.blocking().read("v"); // Throws, as it would wait for its own thread.
            });
            assertThat(onLoop.join()).isTrue();
            ok(inline.promote("v", "west", 1).join());
            cutOff.close();
            assertThat(stuck.join()).isNotInstanceOf(Reply.Answered.class);
        }
    }

    @Test
    void nodeRefusesATakenPortAndFaultControlsOutsideTesting() {
        NodeProcess.Config taken = cluster.configOf(cluster.nodes.get(0));
        assertThatThrownBy(() -> NodeProcess.start(taken)).hasMessageContaining("cannot listen on");
        var faulty = new NodeProcess.Config(
                cluster.file, taken.self(), taken.bind(), taken.dataDir(), taken.markDir(), new Rigging() {});
        assertThatThrownBy(() -> NodeProcess.start(faulty)).hasMessageContaining("not founded for testing");
    }

    @Test
    void refusedNodeStopsAndGivesTheFirstCause() throws IOException {
        NodeProcess process = cluster.process(6);
        process.loop().runAndWait(() -> {
            process.node().refusal().refuse("first");
            process.node().refusal().refuse("second");
        });
        assertThat(process.refused().join()).isEqualTo("first");
        assertThat(process.loop().isClosed()).isTrue();
        cluster.stop(cluster.nodes.get(6));
        cluster.start(cluster.nodes.get(6));
    }

    private static Reply.Ok ok(Reply reply) {
        assertThat(reply).isInstanceOf(Reply.Ok.class);
        return (Reply.Ok) reply;
    }
}
