package dev.tidepool.server.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidepool.cell.Location;
import dev.tidepool.client.ClientBuilder;
import dev.tidepool.client.ClientInternals;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Route;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.api.Quota;
import dev.tidepool.server.gateway.api.VolumeApi;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.RequestMetrics.Ending;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@SuppressWarnings("try")
class AgentTest extends AgentRig {
    @Test
    void actsAsItsServerAndAsNoOther() throws IOException {
        operator.create(new NewVolume("own", "east", "west")).join();
        try (var agent = start(null)) {
            assertThat(post("promote", "{'volume':'own','server':'east','epoch':1}"))
                    .contains(" 403 ");
            assertThat(post("delete", "{'volume':'own'}")).contains(" 403 ");
            assertThat(post("create", "{'volume':'new','primary':'west'}")).contains(" 403 ");
            assertThat(get("/v1/status")).contains(" 404 ");
            assertThat(post("promote", "{'volume':'own','server':'west','epoch':1}"))
                    .contains("{\"epoch\":2,\"primary\":\"west\"}}");
            assertThat(post("attach", "{'volume':'own','server':'west','epoch':2,'secondary':'spare'}"))
                    .contains("\"epoch\":3");
        }
    }

    @Test
    void theWarmUpPlaysPromoteAllInBothFormsAndAppliesNothing() {
        var backend = ClientInternals.of(operator).loop().eventLoop().call(() -> new ClientBackend("west", operator));
        assertThat(new VolumeApi(backend, Quota.forOne()).warmUp().counts())
                .containsOnlyKeys(
                        new Ending("promote-all", false, Code.FORBIDDEN),
                        new Ending("promote-all", true, Code.FORBIDDEN));
    }

    @Test
    void holdsWhatNamesItsServerAcrossARestartUntilItIsDeposedOrDeleted() throws IOException {
        operator.create(new NewVolume("deposed", "east", "west")).join();
        operator.create(new NewVolume("deleted", "west", "east")).join();
        operator.create(new NewVolume("foreign", "east", "spare")).join();
        try (var agent = start(null)) {
            get("/v1/read?volume=deposed");
            get("/v1/read?volume=deleted");
            get("/v1/read?volume=foreign");
            assertThat(get("/healthz")).contains("\"held_volumes\":2");
        }
        try (var agent = start(null)) {
            assertThat(get("/healthz")).contains("\"held_volumes\":2");
            operator.promote("deposed", "east", 1).join();
            operator.delete("deleted").join();
            get("/v1/read?volume=deposed");
            assertThat(get("/healthz")).contains("\"held_volumes\":1");
            get("/v1/read?volume=deleted");
            assertThat(get("/healthz")).contains("\"held_volumes\":0");
        }
    }

    @Test
    @Timeout(60)
    void letsGoOfWhatAWatchOrAFollowShowsToBeLost() throws Exception {
        List<String> names = List.of("watched", "before", "deposed", "deleted", "kept");
        names.forEach(
                name -> operator.create(new NewVolume(name, "east", "west")).join());
        try (var agent = start(null)) {
            for (String name : names) {
                get("/v1/read?volume=" + name);
            }
            operator.promote("watched", "east", 1).join();
            assertThat(get("/v1/watch?volume=watched&epoch=1")).contains("\"epoch\":2");
            await(() -> get("/healthz").contains("\"held_volumes\":4"));

            operator.promote("before", "east", 1).join();
            try (var follow = SocketChannel.open(UnixDomainSocketAddress.of(socket()))) {
                follow.write(UTF_8.encode("GET /v1/follow?server=west HTTP/1.1\r\nHost: agent\r\n\r\n"));
                await(() -> get("/healthz").contains("\"held_volumes\":3"));
                operator.promote("deposed", "east", 1).join();
                operator.delete("deleted").join();
                await(() -> get("/healthz").contains("\"held_volumes\":1"));
            }
        }
    }

    @Test
    @Timeout(60)
    void withNothingSavedItFindsItsServersVolumesUnasked() throws IOException, InterruptedException {
        operator.create(new NewVolume("own", "east", "west")).join();
        operator.create(new NewVolume("foreign", "east", "spare")).join();
        try (var agent = start(null)) {
            while (get("/healthz").contains("\"held_volumes\":0")) {
                Thread.sleep(20);
            }
            assertThat(get("/healthz")).contains("\"held_volumes\":1");
            assertThat(get("/v1/watch?volume=own&epoch=0")).contains("\"epoch\":1");
        }
    }

    @Test
    void isReadyOnlyWhileItsVolumesCouldFailOver() throws Exception {
        operator.create(new NewVolume("v", "east", "west")).join();
        try (var agent = start(null)) {
            get("/v1/read?volume=v");
            assertThat(get("/readyz")).contains(" 200 ");
            cluster.nodes.subList(3, 7).forEach(cluster::stop);
            await(() -> get("/readyz").contains(" 503 "));
            assertThat(get("/readyz")).contains("no_majority");
            assertThat(get("/healthz")).contains(" 200 ");
            cluster.start(cluster.nodes.get(3));
            await(() -> get("/readyz").contains(" 200 "));
            assertThat(get("/metrics"))
                    .contains("tidepool_agent_ready 1", "{code=\"ok\",operation=\"read\",protocol=\"http\"} 1");
        }
    }

    @Test
    @Timeout(60)
    void withOnlySomeSavedItListsTheRestOnce() throws Exception {
        operator.create(new NewVolume("saved", "east", "west")).join();
        operator.create(new NewVolume("missed", "east", "west")).join();
        try (var earlier = savingLocations().open(cluster.file)) {
            earlier.hold("saved").join();
        }
        Path mark = folder.resolve("data/listed");
        try (var agent = start(null)) {
            await(() -> get("/healthz").contains("\"held_volumes\":2"));
            await(() -> Files.exists(mark));
            assertThat(folder.resolve("data/locations")).binaryContent().containsSequence("missed".getBytes(UTF_8));
        }
        assertThat(new ListingMark(mark, operator).isDue(false)).isFalse();

        Files.delete(folder.resolve("data/locations"));
        cluster.nodes.forEach(cluster::stop);
        start(null).close();
        assertThat(mark).doesNotExist();
    }

    @Test
    @Timeout(60)
    void replacesLocationsThatItCannotRead() throws Exception {
        Path file = Files.createDirectory(folder.resolve("data")).resolve("locations");
        Files.createSymbolicLink(file, folder); // No mode keeps root from reading.
        try (var agent = start(null)) {
            await(() -> {
                get("/readyz");
                return Files.exists(folder.resolve("data/listed"));
            });
            Files.move(Files.createSymbolicLink(folder.resolve("link"), folder), file, StandardCopyOption.ATOMIC_MOVE);
            await(() -> {
                get("/readyz");
                return Files.isRegularFile(file);
            });
        }
    }

    @Test
    @Timeout(60)
    void isReadyThoughAllSavedLocationsAreStale() throws Exception {
        var stale = new HashMap<String, Route>();
        for (int i = 0; i < 10; i++) {
            Route made = requireNonNull(operator.create(new NewVolume("v" + i, "east", "west"))
                    .join()
                    .route());
            var gone = new Location(made.cell(), -1, List.of(1, 2, 3, 4, 5, 6, 7));
            stale.put(made.name(), new Route(made.name(), gone, made.record()));
        }
        try (var client = TidepoolClient.builder().rehearse(false).open(cluster.file)) {
            var internals = ClientInternals.of(client);
            var loop = internals.loop().eventLoop();
            loop.execute(() -> stale.values().forEach(internals.volumes()::hold));
            Readiness readiness = loop.call(() -> new Readiness(new Caller(Caller.Role.SERVER, "west"), internals));
            await(() -> {
                var ready = new CompletableFuture<Boolean>();
                loop.execute(() -> readiness.check(obstacle -> ready.complete(obstacle.isEmpty())));
                return ready.get();
            });
        }
    }

    @Test
    void leavesRoomForItsNextSocketWhereNoOtherUserCanReach() throws IOException {
        Path staging = folder.resolve("agent.sock.new");
        start(null).close();
        assertThat(staging.resolve("room")).hasSize(1 << 20);

        Files.setPosixFilePermissions(staging, PosixFilePermissions.fromString("rwxrwxrwx"));
        try (var agent = start(null)) {
            assertThat(get("/healthz")).contains(" 200 ");
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(staging)))
                    .isEqualTo("rwx------");
        }
    }

    private ClientBuilder savingLocations() throws IOException {
        return TidepoolClient.builder()
                .rehearse(false)
                .locationsFile(Files.createDirectory(folder.resolve("data")).resolve("locations"));
    }

    @Test
    void itsWarmUpOnlyReads() throws IOException {
        operator.create(new NewVolume("v", "east", "west")).join();
        try (var agent = start(null)) {
            get("/v1/check?volume=v&server=west&epoch=1");
            agent.warmUp();
            assertThat(get("/metrics")).contains("{code=\"ok\",operation=\"read\",protocol=\"http\"} 1");
            assertThat(get("/v1/read?volume=v")).contains("{\"epoch\":1,\"primary\":\"east\"");
        }
    }

    @Test
    void makesItsSocketAgainWhenThatIsLost() throws Exception {
        try (var agent = start(null)) {
            Files.delete(folder.resolve("agent.sock.lock"));
            Files.delete(socket());
            await(() -> Files.exists(socket()));
            assertThat(get("/readyz")).contains(" 200 ");
            assertThatIllegalArgumentException().isThrownBy(() -> start(null)).withMessageContaining("another agent");
        }
    }

    @Test
    void aWatchEndsWithItsConnectionAndKeepsItsPlaceBeforeLaterRequests() throws Exception {
        operator.create(new NewVolume("v", "east", "west")).join();
        String watch = "GET /v1/watch?volume=v&epoch=1 HTTP/1.1\r\nTidepool-Timeout-Ms: 60000\r\n\r\n";
        try (var agent = start(null);
                var staying = SocketChannel.open(UnixDomainSocketAddress.of(socket()))) {
            staying.write(UTF_8.encode(watch));
            try (var leaving = SocketChannel.open(UnixDomainSocketAddress.of(socket()))) {
                leaving.write(UTF_8.encode(watch));
            }
            await(() -> get("/metrics").contains("{code=\"hung_up\",operation=\"watch\""));
            staying.write(UTF_8.encode("GET /v1/whoami HTTP/1.1\r\nConnection: close\r\n\r\n"));

            operator.promote("v", "east", 1).join();
            assertThat(new String(Channels.newInputStream(staying).readAllBytes(), UTF_8))
                    .containsSubsequence("\"epoch\":2", "\"role\"");
        }
    }

    @Test
    void theSocketIsItsOwnersUnlessAGroupIsNamed() throws IOException {
        try (var agent = start(null)) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(socket())))
                    .isEqualTo("rw-------");
            assertThat(Files.getPosixFilePermissions(folder.resolve("agent.sock.lock")))
                    .isEqualTo(Files.getPosixFilePermissions(socket()));
        }
        assertThat(socket()).doesNotExist();
        assertThatIllegalArgumentException().isThrownBy(() -> start("root")).withMessageContaining("could not reach");
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
        try (var agent = start(
                Files.readAttributes(folder, PosixFileAttributes.class).group().getName())) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(socket())))
                    .isEqualTo("rw-rw----");
        }
        assertThatIllegalArgumentException().isThrownBy(() -> start("no-such")).withMessageContaining("no group");
        assertThat(socket()).doesNotExist();
    }

    @Test
    void refusesAFolderWhereOthersCouldPoseAsIt() throws IOException {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
        assertThatIllegalArgumentException().isThrownBy(() -> start(null)).withMessageContaining("other users");
    }

    @Test
    void replacesADeadSocketButNoLiveOneAndNoOtherFile() throws IOException {
        Files.writeString(socket(), "precious");
        assertThatIllegalArgumentException().isThrownBy(() -> start(null)).withMessageContaining("not a socket");
        assertThat(socket()).hasContent("precious");

        Files.delete(socket());
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                .bind(UnixDomainSocketAddress.of(socket()))
                .close();
        try (var agent = start(null)) {
            assertThatIllegalArgumentException().isThrownBy(() -> start(null)).withMessageContaining("another agent");
            assertThat(get("/v1/whoami")).contains("\"name\":\"west\"");
        }
    }
}
