package dev.tidepool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cli.console.Exit;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.env.Role;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.testing.Slow;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.Credential;
import dev.tidepool.transport.CredentialFile;
import dev.tidepool.wire.Bytes;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A storage server's life on a cluster of processes, from its first credential to the rotation of the key. */
@Slow
class CredentialsTest {
    private static final Bytes KEY = Bytes.utf8("k");

    /** Every node saves the revocation, and yet the real folders would return as a majority without it. */
    @Test
    void aRevocationIsInDoubtWhileMostMembersRunOnEmptyFolders(@TempDir Path folder) throws IOException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(1);
            yard.ok("down");
            for (String node : List.of("n4", "n5", "n6", "n7")) {
                String name = node + "." + Integer.toUnsignedString(NodeInfo.idOf(node));
                Files.move(folder.resolve("cluster.nodes").resolve(name), folder.resolve(name));
            }
            yard.run(Yard.UP);

            assertThat(yard.run("credential revoke server s2").exitsWith(Exit.UNKNOWN))
                    .contains("revoke again");
            assertThat(yard.run("credential revoke reader hosts").exitsWith(Exit.UNKNOWN))
                    .contains("revoke again");
        }
    }

    @Test
    void serverRenewsWithoutARestartAndEachRefusalShows(@TempDir Path folder) throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(1);
            yard.ok("create only-s1 s1");
            yard.run("credential issue server s1").exitsWith(Exit.BAD_INPUT);
            yard.run("credential issue server s9 --days 1").exitsWith(Exit.BAD_INPUT);
            for (String terms : List.of("30", "1 --renew", "29", "90 --no-renew")) {
                boolean renews = terms.equals("30") || terms.endsWith(" --renew");
                String said = yard.ok("credential issue server s1 --days " + terms + " --out", folder);
                assertThat(said.contains("renews")).as(terms).isEqualTo(renews);
                assertThat(Files.readString(folder.resolve("s1.credential")).contains("renewal="))
                        .as(terms)
                        .isEqualTo(renews);
            }
            yard.run("credential issue reader hosts --prefix= --days 90 --renew")
                    .exitsWith(Exit.BAD_INPUT);
            yard.ok("credential issue server --all --days 30 --out", folder);
            Path ofLongNames = folder.resolve("long");
            String longName = "服".repeat(40);
            yard.ok(
                    "credential issue reader " + longName + "1 " + longName + "2 --prefix= --days 30 --out",
                    ofLongNames);
            try (Stream<Path> files = Files.list(ofLongNames)) {
                assertThat(files)
                        .hasSize(2)
                        .allSatisfy(file -> as(file, "read v0").exitsWith(Exit.OK));
            }
            yard.ok("credential issue reader ../hosts --prefix= --days 30 --out", folder);
            Path s1 = folder.resolve("s1.credential");
            Path s2 = folder.resolve("s2.credential");
            Path hosts = folder.resolve("..%2Fhosts.credential");

            assertThat(as(hosts, "read v0").exitsWith(Exit.OK)).contains("primary s1");
            assertThat(as(hosts, "promote v0 --server s2 --epoch 1").exitsWith(Exit.NOT_APPLIED))
                    .contains("forbidden");
            assertThat(as(s2, "cas only-s1 k v").exitsWith(Exit.NOT_APPLIED)).contains("forbidden");
            assertThat(as(hosts, "list").err()).contains("does not allow");
            assertThat(as(s2, "servers").err()).contains("does not allow");
            as(s2, "bar s1").exitsWith(Exit.BAD_INPUT);
            as(s2, "token operator me").exitsWith(Exit.BAD_INPUT);

            try (TidepoolClient client = TidepoolClient.builder()
                    .rehearse(false)
                    .noDefaultLocationsFile()
                    .open(s2)) {
                var volumes = client.blocking();
                assertThat(volumes.promote("v0", "s2", 1)).isInstanceOf(Reply.Ok.class);
                assertThat(volumes.attach("v0", "s2", 2, "s1")).isInstanceOf(Reply.Ok.class);
                assertThat(client.create(new NewVolume("new", "s2", null))
                                .join()
                                .problem())
                        .contains("credential");
                yard.awaitOk("status");

                yard.ok("credential revoke server s2");
                Yard.await(
                        "the refusal",
                        () -> volumes.put("v0", "s2", 3, KEY, KEY) instanceof Reply.NotApplied refused
                                && refused.reason() == Reply.Reason.CREDENTIAL_REVOKED);
                assertThat(yard.run("status").exitsWith(Exit.UNHEALTHY)).contains("REFUSED", "s2", "revoked");
                assertThat(as(s2, "list --server s2").err()).contains("revoked");
                as(s1, "read v0").exitsWith(Exit.OK);
                assertThat(yard.ok("credential list server"))
                        .contains("server s1: key 1", "refused as revoked")
                        .doesNotContain("reader");
                assertThat(yard.ok("credential list --days 29")).isBlank();
                yard.ok("credential issue server s2 --days 30 --out", folder);
                Yard.await("the new credential", () -> volumes.put("v0", "s2", 3, KEY, KEY) instanceof Reply.Ok);

                ClusterFile cluster = ClusterFile.read(yard.file);
                CredentialFile.of(
                                cluster,
                                Credential.issue(
                                        cluster,
                                        Role.READER,
                                        "old",
                                        0,
                                        Instant.now().minusSeconds(600)))
                        .write(hosts);
                Yard.await("the expiry", () -> as(hosts, "read v0").out().contains("credential-expired"));

                String token = yard.ok("token monitor watcher");
                assertThat(metrics(yard, token)).contains("tidepool_access_denied_total{reason=\"expired\"}");
                yard.ok("keys add");
                yard.ok("keys activate --wait 60");
                assertThat(volumes.put("v0", "s2", 3, KEY, KEY)).isInstanceOf(Reply.Ok.class);
                Yard.await("the nodes to read the file", () -> {
                    String status = yard.run("keys status").out();
                    return status.contains("its credentials") && !status.contains("without this cluster file");
                });
                assertThat(yard.run("keys retire").err()).contains("token under an old key by monitor watcher");
                as(s1, "read v0").exitsWith(Exit.OK);
                assertThat(yard.run("keys retire").err()).containsPattern("credential under an old key: .*server s1");
                yard.ok("credential issue server s2 --days 30 --out", folder);
                metrics(yard, yard.ok("token monitor watcher"));
                yard.ok("keys retire --quiet 4 --wait 60");
                yard.ok("keys status --wait 60");
                assertThat(volumes.put("v0", "s2", 3, KEY, KEY)).isInstanceOf(Reply.Ok.class);
                assertThat(as(s1, "read v0 --timeout 1").exitsWith(Exit.NOT_APPLIED))
                        .contains("key-unknown");
            }

            String revoked = yard.ok("token server s2 --days 1");
            assertThat(get("/v1/whoami", yard, revoked)).contains("s2");
            yard.ok("credential revoke server s2");
            assertThatThrownBy(() -> get("/v1/whoami", yard, revoked)).hasMessageContaining("401");
            assertThat(get("/v1/whoami", yard, yard.ok("token server s2 --days 1")))
                    .contains("s2");
        }
    }

    @Test
    void aMonitorsOrOperatorsTokenCanBeRevoked(@TempDir Path folder) throws IOException {
        try (var yard = new Yard(folder)) {
            String server = yard.ok("token server s1 --days 1");
            Map<String, String> stolen =
                    Map.of("monitor", yard.ok("token monitor s1"), "operator", yard.ok("token operator s1"));
            for (String role : List.of("monitor", "operator")) {
                assertThat(get("/v1/whoami", yard, stolen.get(role))).contains(role);
                yard.ok("credential revoke " + role + " s1");
                assertThatThrownBy(() -> get("/v1/whoami", yard, stolen.get(role)))
                        .hasMessageContaining("401");
                assertThat(get("/v1/whoami", yard, yard.ok("token " + role + " s1")))
                        .contains(role);
            }
            assertThat(get("/v1/whoami", yard, server))
                    .as("a server of the same name")
                    .contains("server");

            yard.ok("down --node n7");
            assertThat(yard.run("credential revoke operator s1").exitsWith(Exit.UNKNOWN))
                    .contains("n7");
            yard.run("credential issue operator s1 --days 1").exitsWith(Exit.BAD_INPUT);
        }
    }

    @Test
    void aReaderIsRevokedAloneThoughAServerHasTakenItsName(@TempDir Path folder) throws IOException {
        try (var yard = new Yard(folder)) {
            yard.run("token reader s1 --prefix=").exitsWith(Exit.BAD_INPUT);
            String reader = yard.ok("token reader h1 --prefix=");
            yard.run("credential revoke server h1").exitsWith(Exit.BAD_INPUT);
            yard.ok("add-servers", Files.writeString(folder.resolve("more.csv"), "server,zone,rack\nh1,z,r\n"));
            String server = yard.ok("token server h1 --days 1");
            assertThat(get("/v1/whoami", yard, reader)).contains("reader");
            yard.ok("credential revoke reader h1");
            assertThatThrownBy(() -> get("/v1/whoami", yard, reader)).hasMessageContaining("401");
            assertThat(get("/v1/whoami", yard, server)).contains("server");
        }
    }

    @Test
    void theNodesThatMissTheReturnOfAServerAreNamed(@TempDir Path folder) throws IOException {
        try (var yard = new Yard(folder)) {
            Path servers = Files.writeString(folder.resolve("more.csv"), "server,zone,rack\nh1,z,r\nh2,z,r\n");
            yard.ok("add-servers", servers);
            yard.ok("remove-server h1");
            yard.run("token server h1 --days 1").exitsWith(Exit.BAD_INPUT);
            yard.ok("down --node n7");
            Run added = yard.run("add-servers", servers);
            added.exitsWith(Exit.OK);
            assertThat(added.err()).contains("still take a returning server for removed: n7");
        }
    }

    @Test
    void aSecretThatIsWrittenAgainKeepsItsMode(@TempDir Path folder) throws IOException {
        try (var yard = new Yard(folder)) {
            String issue = "credential issue backup daily --days 1 --out";
            yard.ok(issue, folder);
            List<Path> secrets = List.of(folder.resolve("daily.credential"), Path.of(yard.file + ".authority"));
            var shared = PosixFilePermissions.fromString("rw-r-----");
            for (Path secret : secrets) {
                Files.setPosixFilePermissions(secret, shared);
            }
            yard.ok(issue, folder);
            yard.ok("authority");
            for (Path secret : secrets) {
                assertThat(Files.getPosixFilePermissions(secret))
                        .as("%s", secret)
                        .isEqualTo(shared);
            }
        }
    }

    @Test
    void aChangeThatSilentNodesCouldDefeatIsNoSuccess(@TempDir Path folder) throws IOException, InterruptedException {
        try (var yard = new Yard(folder)) {
            yard.createVolumes(1);
            yard.ok("repair stop");
            yard.startAtNewAddresses(8);
            Yard.await("n8 in the roster", () -> yard.run("what-if node:n8").exitCode() == Exit.OK);
            yard.ok("down --node n4,n5,n6,n7");
            assertThat(yard.run("credential revoke server s1").exitsWith(Exit.UNKNOWN))
                    .contains("revoke them again");
            for (String issue :
                    List.of("token server s1 --days 1", "credential issue server s1 --days 1 --out " + folder)) {
                Run doubtful = yard.run(issue);
                doubtful.exitsWith(Exit.UNKNOWN);
                assertThat(doubtful.err()).contains("earlier revocation");
            }
            Run off = yard.run("vouch --standing off");
            off.exitsWith(Exit.UNKNOWN);
            assertThat(off.err()).contains("restored disk");
            assertThat(yard.run("vouch n1 n4").exitsWith(Exit.UNHEALTHY)).contains("n1: vouched for");
            yard.run("vouch n4").exitsWith(Exit.NOT_APPLIED);
            yard.start(4, 5);
            yard.awaitOk("read v0");
            assertThat(yard.ok("credential revoke server s1")).contains("so are the tokens");
            yard.ok("token server s1 --days 1");
            yard.ok("credential revoke reader hosts");
            yard.ok("vouch --standing off");
            yard.start(6, 7);
            yard.ok("credential revoke server s1");
        }
    }

    private static Run as(Path credential, String line) {
        return Run.of(Stream.concat(Stream.of(line.split(" ", -1)), Stream.of("--cluster", credential))
                .toArray());
    }

    private static String metrics(Yard yard, String token) throws IOException {
        return get("/metrics", yard, token);
    }

    private static String get(String path, Yard yard, String token) throws IOException {
        String address = ClusterFile.read(yard.file).seeds().get(0).address();
        var connection = (HttpsURLConnection)
                URI.create("https://" + address + path).toURL().openConnection();
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(Authority.certificateFile(yard.file).toFile())
                .build();
        connection.setSSLSocketFactory(tls.context().getSocketFactory());
        connection.setRequestProperty("Authorization", "Bearer " + token);
        try (var in = connection.getInputStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
