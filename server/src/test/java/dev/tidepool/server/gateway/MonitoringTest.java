package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.client.TidepoolClient;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.testing.Slow;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.v1.VolumeRequest;
import dev.tidepool.v1.WatchRequest;
import io.grpc.InsecureChannelCredentials;
import java.io.IOException;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

class MonitoringTest extends ServedCluster {
    @Test
    void requestsAreCountedByOperationProtocolAndEnding() throws IOException {
        first.post("promote", PROMOTE);
        first.get("/v1/read?volume=none");
        first.get("/made/up");
        try (var grpc = new GrpcCaller(first.url(), InsecureChannelCredentials.create())) {
            Map<String, String> token = Map.of("authorization", "Bearer " + operatorToken);
            grpc.call("Read", VolumeRequest.newBuilder().setVolume("v").build(), token);
            var waiting = grpc.start(
                    "Watch",
                    WatchRequest.newBuilder().setVolume("v").setEpoch(9).build(),
                    token);
            grpc.call("Read", VolumeRequest.newBuilder().setVolume("v").build(), token);
            waiting.cancel(true);
            while (!metrics().contains("{code=\"hung_up\",operation=\"watch\",protocol=\"grpc\"} 1")) {
                LockSupport.parkNanos(20 * Scheduler.MS);
            }
        }
        assertThat(metrics())
                .contains(
                        "tidepool_api_requests_total{code=\"ok\",operation=\"promote\",protocol=\"http\"} 1",
                        "{code=\"no_such_volume\",operation=\"read\",protocol=\"http\"}",
                        "{code=\"ok\",operation=\"read\",protocol=\"grpc\"} 2",
                        "{code=\"no_such_route\",operation=\"other\"",
                        "tidepool_api_request_seconds_count{operation=\"promote\"} 1")
                .doesNotContain("made/up");
    }

    @Test
    void anExpiredTokenIsALockoutOnlyIfItIsAServers() throws IOException {
        var tokens = new Tokens(cluster.cluster.clusterId(), cluster.cluster::keys);
        for (Caller.Role role : List.of(Caller.Role.MONITOR, Caller.Role.OPERATOR, Caller.Role.SERVER)) {
            String expired = tokens.mint(new Caller(role, "east"), Instant.EPOCH, 0);
            assertThat(Http.to(first.url()).token(expired).get("/v1/whoami").status())
                    .isEqualTo(401);
            String whose = "the token of " + role.label() + " east";
            while (!first.get("/v1/status").json().toString().contains(whose)) {
                LockSupport.parkNanos(100 * Scheduler.MS);
            }
            int lockouts = role == Caller.Role.SERVER ? 1 : 0;
            assertThat(first.get("/v1/status").json().at("/refused/requests").asInt())
                    .isEqualTo(lockouts);
            assertThat(metrics()).contains("tidepool_lockouts_total{reason=\"expired\"} " + lockouts);
        }
        assertThat(metrics()).contains("tidepool_access_denied_total{reason=\"expired\"} 3");
    }

    @Test
    @Slow
    void aNodeWhoseKeyIsRefusedSaysSoAndBlamesNoCaller() throws IOException {
        ClusterFile other =
                cluster.cluster.withKeys(cluster.cluster.keys().withNewKey(2).activating(2));
        other.write(folder.resolve("other"));
        cluster.stop(cluster.nodes.get(2));
        cluster.start(cluster.nodes.get(2), folder.resolve("other"));
        Http outcast = Http.to(serve(2, Gateway.Security.PROXIED).url()).token(operatorToken);
        assertThat(outcast.get("/readyz").status()).isEqualTo(503);
        while (!outcast.get("/readyz").at("/message").contains("refuse this node's key")) {
            LockSupport.parkNanos(100 * Scheduler.MS);
        }
        var read = outcast.get("/v1/read?volume=v");
        assertThat(read.status()).isEqualTo(503);
        assertThat(read.at("/message")).contains("this node's key", "try another node");

        try (var client = TidepoolClient.builder().rehearse(false).open(other.withKeys(KeyRing.generate()))) {
            var bar = client.inventory().bar("east");
            assertThat(client.create(new NewVolume("w", "east", "west")).join().problem())
                    .contains("its key has been retired");
            assertThat(bar.join().status()).isEqualTo(ServerChange.Status.FORBIDDEN);
        }
    }

    @Test
    void targetsAreWhereEachNodeServesItsApi() {
        String moved = URI.create(second.url()).getAuthority();
        while (!first.get("/v1/targets").json().toString().contains(moved)) {
            LockSupport.parkNanos(20 * Scheduler.MS);
        }
        assertThat(first.get("/v1/targets").json().toString())
                .doesNotContain(cluster.nodes.get(1).address())
                .contains(cluster.nodes.get(2).address());
    }

    /** The node may have an older and wider authority than its callers, who would reject any certificate with its host. */
    @Test
    void whoeverAsksForTheClustersNameIsShownNoOther() throws Exception {
        Authority.create(cluster.file, cluster.cluster.clusterId(), List.of("127.0.0.1"), null);
        String name = Authority.nameOf(cluster.cluster.clusterId());
        URI url = URI.create(serve(2, Gateway.Security.STRICT).url());
        try (var socket = (SSLSocket) Http.trusting(Authority.certificateFile(cluster.file))
                .getSocketFactory()
                .createSocket(url.getHost(), url.getPort())) {
            SSLParameters asking = socket.getSSLParameters();
            asking.setServerNames(List.of(new SNIHostName(name)));
            socket.setSSLParameters(asking);
            var shown = (X509Certificate) socket.getSession().getPeerCertificates()[0];
            assertThat(shown.getSubjectAlternativeNames())
                    .map(each -> String.valueOf(each.get(1)))
                    .containsExactly(name);
        }
    }

    private String metrics() throws IOException {
        return first.raw(
                "GET /metrics HTTP/1.1\r\nConnection: close\r\nAuthorization: Bearer " + operatorToken + "\r\n\r\n");
    }
}
