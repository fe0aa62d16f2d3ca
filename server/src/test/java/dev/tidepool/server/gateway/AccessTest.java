package dev.tidepool.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.access.Revocations;
import dev.tidepool.env.Scheduler;
import dev.tidepool.inspect.TokenUse;
import dev.tidepool.server.NodeProcess;
import dev.tidepool.server.gateway.access.Authority;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.access.TokenLog;
import dev.tidepool.server.gateway.access.Tokens;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.transport.KeyRing;
import dev.tidepool.transport.RingSigner;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessTest extends ServedCluster {
    private static final String FORBIDDEN = "403 not_applied forbidden";
    private static final String STRANGER = "401 not_applied unauthenticated";

    @Test
    void serverActsOnlyAsItself() {
        Http west = first.token(mint(Caller.Role.SERVER, "west"));
        String asEast = "{'volume':'v','server':'east','epoch':1";
        Map.of(
                        "promote",
                        asEast + "}",
                        "check",
                        asEast + "}",
                        "attach",
                        asEast + ",'secondary':'spare'}",
                        "put",
                        PUT.formatted("a"),
                        "cas",
                        "{'volume':'v','key':'k','expected':'','value':'a'}",
                        "transact",
                        "{'volume':'v','epoch':1,'writes':[{'key':'k','value':'a'}]}",
                        "create",
                        "{'volume':'w','primary':'west'}",
                        "delete",
                        "{'volume':'v'}")
                .forEach((operation, body) -> assertThat(
                                west.write(operation, body).summary())
                        .as(operation)
                        .isEqualTo(FORBIDDEN));

        String ownCas = "{'volume':'v','server':'west','key':'k','expected':'','value':'a'}";
        assertThat(west.write("cas", ownCas).summary()).isEqualTo("409 refused condition_failed");
        assertThat(west.post("transact", "{'volume':'v','reads':['k']}").summary())
                .isEqualTo("200 ok");
        assertThat(west.post("promote", PROMOTE).summary()).isEqualTo("200 ok");
        assertThat(west.write("cas", ownCas).summary()).isEqualTo("200 ok");

        assertThat(first.token(mint(Caller.Role.MONITOR, "west"))
                        .get("/v1/read?volume=v")
                        .summary())
                .isEqualTo(FORBIDDEN);
    }

    @Test
    void tenantsReachOnlyTheirOwnVolumes() {
        Http acme = first.token(mint(new Caller(Caller.Role.PROVISIONER, "control", "acme/")));
        Http host = first.token(mint(new Caller(Caller.Role.READER, "host", "acme/")));
        assertThat(first.write("create", "{'volume':'zeta/1','primary':'west'}").summary())
                .isEqualTo("200 ok");
        assertThat(acme.write("create", "{'volume':'acme/1','primary':'west'}").summary())
                .isEqualTo("200 ok");

        for (Http tenant : List.of(acme, host)) {
            for (String read : List.of(
                    "read?", "get?key=k&", "watch?", "list-keys?", "watch-keys?", "check?server=west&epoch=1&")) {
                assertThat(tenant.get("/v1/" + read + "volume=acme/1").summary())
                        .isEqualTo("200 ok");
                for (String other : List.of("zeta/1", "zeta/none", "acme", "ACME/1")) {
                    assertThat(tenant.get("/v1/" + read + "volume=" + other).summary())
                            .isEqualTo(FORBIDDEN);
                }
            }
            for (String path : List.of(
                    "list",
                    "list?prefix=a",
                    "list?server=west",
                    "follow?server=west",
                    "servers",
                    "explain?volume=acme/1")) {
                assertThat(tenant.get("/v1/" + path).summary()).as(path).isEqualTo(FORBIDDEN);
            }
            String own = "{'volume':'acme/1','server':'west','epoch':1";
            Map.of(
                            "create", "{'volume':'zeta/2','primary':'west'}",
                            "delete", "{'volume':'zeta/1'}",
                            "transact", "{'volume':'zeta/1','reads':['k']}",
                            "promote", own + "}",
                            "promote-all", "{'promotes':[" + own + "}]}",
                            "attach", own + ",'secondary':'east'}",
                            "put", own + ",'key':'k','value':'a'}",
                            "cas", "{'volume':'acme/1','key':'k','expected':'','value':'a'}",
                            "bar", "{'server':'west','version':'v1'}")
                    .forEach((operation, body) -> assertThat(
                                    tenant.write(operation, body).summary())
                            .as(operation)
                            .isEqualTo(FORBIDDEN));
        }
        assertThat(acme.get("/v1/list?prefix=acme/").json().toString())
                .contains("acme/1")
                .doesNotContain("zeta");
        assertThat(host.write("delete", "{'volume':'acme/1'}").summary()).isEqualTo(FORBIDDEN);
        assertThat(acme.write("delete", "{'volume':'acme/1'}").summary()).isEqualTo("200 ok");
    }

    @Test
    void aProvisionerGivesAVolumeItsKeysWhenItCreatesIt() {
        Http acme = first.token(mint(new Caller(Caller.Role.PROVISIONER, "control", "acme/")))
                .key(Http.keyAt(Instant.now()));
        String create = "{'volume':'acme/1','primary':'west','keys':[{'key':'%s','value':'%s'}]}";
        for (String bad : List.of(
                create.formatted("last-served", "1"),
                create.formatted("first-epoch", "1"),
                create.formatted("last-connection", "1"),
                create.formatted("size", "x".repeat(9_000)))) {
            assertThat(acme.post("create", bad).summary()).isEqualTo("400 not_applied bad_input");
        }

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(acme.post("create", create.formatted("size", "64M")).summary())
                    .isEqualTo("200 ok");
        }
        assertThat(acme.post("create", create.formatted("size", "1G")).summary())
                .isEqualTo("409 refused exists");
        assertThat(acme.get("/v1/get?volume=acme/1&key=size").json().toString()).contains("64M");
    }

    @Test
    void aPrefixCannotBeTakenOffAToken() {
        String bound = mint(new Caller(Caller.Role.READER, "host", "acme/"));
        assertThat(first.token(bound).get("/v1/whoami").json().toString()).contains("acme/");
        assertThat(first.token(bound.replaceAll("~[^.]+", ""))
                        .get("/v1/read?volume=v")
                        .summary())
                .isEqualTo(STRANGER);
    }

    @Test
    void keyedWriteThatALaterTryCanApplyIsNotDenied() {
        Http spare = first.token(mint(Caller.Role.SERVER, "spare"));
        String own = "{'volume':'v','server':'spare',";
        // No receipt of a server with no copy may hold so much.
        assertThat(first.write("put", PUT.formatted("x".repeat(2_000))).summary())
                .isEqualTo("200 ok");
        Http keyed = spare.key(Http.keyAt(Instant.now()));
        Supplier<List<String>> tryAll = () -> Stream.of(
                        keyed.post("promote", own + "'epoch':2}"),
                        keyed.post("transact", own + "'reads':['k'],'writes':[{'key':'k','value':'a'}]}"),
                        keyed.post("put", own + "'epoch':3,'key':'k','value':'b'}"),
                        keyed.post("attach", own + "'epoch':3,'secondary':'west'}"),
                        keyed.post("switchover", own + "'epoch':4}"))
                .map(Http.Response::summary)
                .toList();
        assertThat(tryAll.get()).containsOnly("504 unknown forbidden");
        assertThat(first.write("attach", "{'volume':'v','server':'east','epoch':1,'secondary':'spare'}")
                        .summary())
                .isEqualTo("200 ok");
        assertThat(tryAll.get()).containsOnly("200 ok");
    }

    @Test
    void serverSeesNothingOfTheFleet() {
        Http server = first.token(mint(Caller.Role.SERVER, "west"));
        Http monitor = first.token(mint(Caller.Role.MONITOR, "west"));
        for (String path : List.of("/v1/status", "/v1/explain?volume=v", "/v1/targets", "/metrics")) {
            assertThat(server.get(path).summary()).as(path).isEqualTo(FORBIDDEN);
        }
        assertThat(monitor.get("/v1/explain?volume=v").status()).isEqualTo(200);
        assertThat(monitor.get("/v1/targets").at("/6/targets/0")).startsWith("127.");
        assertThat(monitor.get("/v1/whoami").at("/role")).isEqualTo("monitor");
        assertThat(server.get("/v1/whoami").at("/role")).isEqualTo("server");
    }

    @Test
    void tokenMustBeWholeCurrentAndOfThisCluster() throws IOException {
        Http guarded = Http.to(serve(2, Gateway.Security.PROXIED).url());
        String token = mint(Caller.Role.SERVER, "west");
        var operator = new Caller(Caller.Role.OPERATOR, "ops");
        for (String bad : List.of(
                "nonsense",
                token.replace("server", "operator"),
                new Tokens(cluster.cluster.clusterId(), cluster.cluster::keys)
                        .mint(operator, Instant.now().minusSeconds(1), 0),
                new Tokens(cluster.cluster.clusterId() + 1, cluster.cluster::keys).mint(operator, tomorrow(), 0),
                new Tokens(cluster.cluster.clusterId(), KeyRing::generate).mint(operator, tomorrow(), 0))) {
            assertThat(guarded.token(bad).get("/v1/whoami").summary()).isEqualTo(STRANGER);
        }
        assertThat(guarded.get("/v1/whoami").summary()).isEqualTo(STRANGER);
        assertThat(guarded.token(token).get("/v1/whoami").at("/name")).isEqualTo("west");
        assertThat(Long.parseLong(guarded.token(token).get("/v1/whoami").at("/expires_in_s")))
                .isBetween(80_000L, 86_400L);

        KeyRing rotated = cluster.cluster.keys().withNewKey(2).activating(2).without(1);
        cluster.cluster.withKeys(rotated).write(cluster.file);
        while (!cluster.process(2).keys().equals(rotated)) {
            LockSupport.parkNanos(50 * Scheduler.MS);
        }
        assertThat(guarded.token(token).get("/v1/whoami").message()).contains("retired");
        assertThat(guarded.token(new Tokens(cluster.cluster.clusterId(), () -> rotated).mint(operator, tomorrow(), 0))
                        .get("/v1/whoami")
                        .at("/role"))
                .isEqualTo("operator");
    }

    @Test
    void requestsWithoutATokenCannotCrowdOutAPromoteOrAProbe() throws IOException {
        Http guarded = Http.to(serve(2, Gateway.Security.PROXIED).url());
        String unfinished = "POST /v1/promote HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9\r\n\r\n";
        var stalled = new ArrayList<Socket>();
        try {
            for (int i = 0; i < 256; i++) {
                stalled.add(guarded.connect());
                stalled.get(i).getOutputStream().write(unfinished.getBytes(StandardCharsets.UTF_8));
                assertThat(stalled.get(i).getInputStream().read()).isEqualTo('H');
            }
            assertThat(guarded.get("/healthz").summary()).isEqualTo("200 ok");
            // The room was full, so the probe took the place of the request that had waited longest.
            stalled.get(0).setSoTimeout(5_000);
            assertThat(new String(stalled.get(0).getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .doesNotContain("200");
            assertThat(guarded.token(mint(Caller.Role.SERVER, "west"))
                            .post("promote", PROMOTE)
                            .summary())
                    .isEqualTo("200 ok");
        } finally {
            for (Socket socket : stalled) {
                socket.close();
            }
        }
    }

    @Test
    void offLoopbackTheDefaultIsTls() {
        var everywhere =
                new Gateway.Config(cluster.file, new InetSocketAddress(0), "127.0.0.1", Gateway.Security.AUTO, null);
        assertThat(everywhere.needsTls()).isTrue();
        var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        assertThat(new Gateway.Config(cluster.file, loopback, "node.invalid", Gateway.Security.AUTO, null).needsTls())
                .isTrue();
        assertThatThrownBy(() -> serve(2, Gateway.Security.STRICT)).hasMessageContaining("cluster.authority");
    }

    @Test
    void onLoopbackTheDefaultTakesTokensOnlyWithTls() throws IOException, GeneralSecurityException {
        Authority.create(cluster.file, cluster.cluster.clusterId(), List.of("127.0.0.1"), null);
        String url = serve(2, Gateway.Security.AUTO).url();
        for (HttpClient.Version version : HttpClient.Version.values()) {
            HttpClient client = HttpClient.newBuilder()
                    .version(version)
                    .sslContext(Http.trusting(Authority.certificateFile(cluster.file)))
                    .build();
            var secure = new Http(client, url, List.of());
            assertThat(secure.token(operatorToken).post("promote", PROMOTE).summary())
                    .isEqualTo("200 ok");

            Http plain = new Http(client, url.replace("https:", "http:"), List.of()).token(operatorToken);
            assertThat(plain.post("promote", PROMOTE).summary()).isEqualTo(STRANGER);
            assertThat(plain.get("/metrics").message()).contains("use https");
            assertThat(plain.get("/healthz").status()).isEqualTo(200);
        }
    }

    @Test
    void nodeIsTrustedThroughTheClustersAuthorityAndNoOther() throws IOException, GeneralSecurityException {
        Authority.create(cluster.file, cluster.cluster.clusterId(), List.of("127.0.0.1"), null);
        String url = serve(2, Gateway.Security.STRICT).url();
        String token = mint(Caller.Role.OPERATOR, "ops");
        for (HttpClient.Version version : HttpClient.Version.values()) {
            HttpClient client = HttpClient.newBuilder()
                    .version(version)
                    .sslContext(Http.trusting(Authority.certificateFile(cluster.file)))
                    .build();
            var secure = new Http(client, url, List.of());
            assertThat(secure.post("promote", PROMOTE).summary()).isEqualTo(STRANGER);
            assertThat(secure.token(token).post("promote", PROMOTE).summary()).isEqualTo("200 ok");
        }
        assertThatThrownBy(() -> Http.to(url).get("/v1/whoami")).hasMessageContaining("SSLHandshakeException");
        assertThatThrownBy(
                        () -> Http.to(url.replace("https", "http")).token(token).get("/v1/whoami"))
                .hasCauseInstanceOf(IOException.class);
    }

    @Test
    void loopbackNeedsATokenToo() {
        Http stranger = Http.to(first.url());
        assertThat(stranger.post("promote", PROMOTE).summary()).isEqualTo(STRANGER);
        for (String path : List.of("/v1/read?volume=v", "/v1/status", "/metrics")) {
            assertThat(stranger.get(path).summary()).as(path).isEqualTo(STRANGER);
        }
        assertThat(first.with("Content-Type", "text/plain")
                        .post("promote", PROMOTE)
                        .status())
                .isEqualTo(415);
        assertThat(first.get("/v1/read?volume=v").at("/record/epoch")).isEqualTo("1");
    }

    @Test
    void revokingAServerEndsItsTokensOnEveryNodeAndOnOneThatWasAway() throws IOException {
        String stolen = mint(Caller.Role.SERVER, "west");
        cluster.stop(cluster.nodes.get(6));
        cluster.change(Revocations.revoke(List.of("west"), 1_000));
        assertThat(first.token(stolen).post("promote", PROMOTE).message()).contains("revoked");
        assertThat(second.token(stolen).get("/v1/whoami").summary()).isEqualTo(STRANGER);
        assertThat(second.token(mint(Caller.Role.SERVER, "east"))
                        .get("/v1/whoami")
                        .status())
                .isEqualTo(200);

        String renewed = new Tokens(cluster.cluster.clusterId(), cluster.cluster::keys)
                .mint(new Caller(Caller.Role.SERVER, "west"), tomorrow(), 1_000);
        assertThat(second.token(renewed).post("promote", PROMOTE).summary()).isEqualTo("200 ok");
        assertThat(second.token(renewed.replace(".1000.", ".1001."))
                        .get("/v1/whoami")
                        .summary())
                .isEqualTo(STRANGER);

        gateways.forEach(Gateway::close);
        gateways.clear();
        cluster.nodes.subList(0, 6).forEach(cluster::stop);
        cluster.start(cluster.nodes.get(6));
        Http returned = Http.to(serve(6, Gateway.Security.PROXIED).url());
        assertThat(returned.token(stolen).get("/v1/whoami").status()).isEqualTo(503);
    }

    /** The request waits in the node until that reaches the others. */
    @ParameterizedTest
    @ValueSource(strings = {"delete", "create"})
    void aNodeWhoseDiskLacksARevocationDoesNothingForThatOperator(String operation) throws Exception {
        cluster.stop(cluster.nodes.get(6));
        cluster.change(Revocations.revoke(List.of(new Caller(Caller.Role.OPERATOR, "gone").holder()), 1_000));
        gateways.forEach(Gateway::close);
        gateways.clear();
        cluster.nodes.subList(0, 6).forEach(cluster::stop);
        cluster.start(cluster.nodes.get(6));
        Http returned = Http.to(serve(6, Gateway.Security.PROXIED).url()).with("Tidepool-Timeout-Ms", "60000");
        Http revoked = returned.token(mint(Caller.Role.OPERATOR, "gone"));
        String body = operation.equals("delete") ? "{'volume':'v'}" : "{'volume':'w','primary':'east'}";
        var request = new FutureTask<>(() -> revoked.write(operation, body));
        new Thread(request).start();
        KeyRing rotated = cluster.cluster.keys().withNewKey(2).activating(2);
        while (!cluster.process(6)
                .tokens()
                .underOtherKeys(rotated, Instant.now(), (holder, generation) -> null)
                .toString()
                .contains("operator gone")) {
            LockSupport.parkNanos(50 * Scheduler.MS);
        }
        for (NodeInfo node : cluster.nodes.subList(0, 6)) {
            cluster.start(node);
        }

        assertThat(request.get().summary()).isEqualTo(STRANGER);
        assertThat(returned.token(operatorToken).get("/v1/read?volume=v").summary())
                .isEqualTo("200 ok");
    }

    @Test
    void aGatewayThatHearsNoMajorityActsOnNoServersToken() {
        Http west = first.token(mint(Caller.Role.SERVER, "west"));
        String list = "/v1/list?server=west&partial=true";
        assertThat(west.get(list).at("/volumes/0/volume")).isEqualTo("v");
        loseTheMajority();
        assertThat(west.with("Tidepool-Timeout-Ms", "1000").get(list).at("/volumes/0/volume"))
                .isEmpty();
        assertThat(west.get("/v1/whoami").status()).isEqualTo(200);
    }

    @Test
    void aRevokedTokenGetsNoNewsFromItsWatchAndHoldsUpNoKey() throws Exception {
        Http west = first.token(mint(Caller.Role.SERVER, "west"));
        KeyRing rotated = cluster.cluster.keys().withNewKey(2).activating(2);
        Supplier<TokenUse> underOldKey = () -> cluster.process(0)
                .tokens()
                .underOtherKeys(
                        rotated, Instant.now(), cluster.process(0).node().access()::objectionToToken);
        var watch = new FutureTask<>(() -> west.get("/v1/watch?volume=v&epoch=1"));
        new Thread(watch).start();
        while (!underOldKey.get().toString().contains("server west")) {
            LockSupport.parkNanos(50 * Scheduler.MS);
        }
        Thread.sleep(500); // If its first check has not ended by then, that one refuses it.
        cluster.change(Revocations.revoke(List.of("west"), 1_000));
        assertThat(second.post("promote", PROMOTE).summary()).isEqualTo("200 ok");

        assertThat(watch.get().summary()).isEqualTo(STRANGER);
        assertThat(underOldKey.get().toString()).doesNotContain("server west");
    }

    @Test
    void aTokenThatExpiresDuringItsWatchGetsNoNews() throws Exception {
        Instant expiry = Instant.now().plusSeconds(3);
        Http brief = first.token(new Tokens(cluster.cluster.clusterId(), cluster.cluster::keys)
                .mint(new Caller(Caller.Role.OPERATOR, "brief"), expiry, 0));
        var watch = new FutureTask<>(() -> brief.get("/v1/watch?volume=v&epoch=1"));
        new Thread(watch).start();
        while (brief.get("/v1/whoami").status() == 200) {
            LockSupport.parkNanos(50 * Scheduler.MS);
        }
        assertThat(second.post("promote", PROMOTE).summary()).isEqualTo("200 ok");

        assertThat(watch.get().summary()).isEqualTo(STRANGER);
    }

    /** As two processes of one server do, of which only one was given the new token. */
    @Test
    void aTokenOfTheOldKeyIsNotHiddenByANewerOneOfItsHolder() {
        KeyRing rotated = cluster.cluster.keys().withNewKey(2).activating(2);
        TokenLog log = cluster.process(2).tokens();
        var west = new Caller(Caller.Role.SERVER, "west");
        IntFunction<List<TokenUse.Holder>> afterUseOf = key -> {
            log.accepted(west, key, tomorrow(), 0);
            return log.underOtherKeys(rotated, Instant.now(), (holder, generation) -> null)
                    .latest();
        };
        assertThat(afterUseOf.apply(1)).singleElement().matches(use -> !use.isReplaced());
        assertThat(afterUseOf.apply(2)).singleElement().matches(TokenUse.Holder::isReplaced);
        assertThat(afterUseOf.apply(1)).hasSize(1);
        assertThat(afterUseOf.apply(2)).singleElement().matches(use -> !use.isReplaced());
    }

    @Test
    void aNodeOnAnEmptyDiskShowsNoMonitoringPageUntilItHearsAnother() throws IOException {
        gateways.forEach(Gateway::close);
        gateways.clear();
        cluster.nodes.forEach(cluster::stop);
        Files.move(folder.resolve("n6"), folder.resolve("unmounted"));
        cluster.start(cluster.nodes.get(6));
        Http monitor = Http.to(serve(6, Gateway.Security.PROXIED).url()).token(mint(Caller.Role.MONITOR, "m"));
        for (String path : List.of("/v1/status", "/v1/explain?volume=v", "/v1/targets", "/metrics")) {
            assertThat(monitor.get(path).message()).as(path).contains("revoked");
        }
    }

    @Test
    void aNodeWhoseTimeIsBehindShowsNoPageToAnExpiredToken() {
        Http late = expiredAtAPausedNode();
        for (String path : List.of("/v1/status", "/v1/explain?volume=v", "/v1/targets", "/metrics")) {
            assertThat(late.get(path).summary()).as(path).isEqualTo(STRANGER);
        }
    }

    @Test
    void aNodeThatHearsNoMajorityStillShowsItsPages() {
        loseTheMajority();
        assertThat(first.token(mint(Caller.Role.MONITOR, "m"))
                        .get("/v1/targets")
                        .status())
                .isEqualTo(200);
    }

    private Http expiredAtAPausedNode() {
        NodeProcess paused = cluster.process(0);
        long thenSeconds = Instant.now().getEpochSecond() - 3_600;
        paused.loop().runAndWait(() -> paused.node().access().use(() -> thenSeconds, new RingSigner(paused::keys)));
        return first.token(new Tokens(cluster.cluster.clusterId(), cluster.cluster::keys)
                .mint(new Caller(Caller.Role.OPERATOR, "late"), Instant.now().minusSeconds(60), 0));
    }

    @Test
    void anOperatorReadsAndChangesNothingThroughANodeWhoseTimeIsBehind() {
        Http late = expiredAtAPausedNode();
        assertThat(late.get("/v1/read?volume=v").summary()).isEqualTo(STRANGER);
        assertThat(late.write("delete", "{'volume':'v'}").message()).contains("expired");
        assertThat(late.write("create", "{'volume':'w','primary':'east'}").summary())
                .isEqualTo(STRANGER);
        assertThat(second.get("/v1/read?volume=v").summary()).isEqualTo("200 ok");
    }

    @Test
    void hostsThatShareATokenMayAllAskForAnAddressAtOnce() throws Exception {
        Http hosts = first.token(mint(Caller.Role.READER, "hosts"));
        var calls = Stream.generate(() -> new FutureTask<>(
                        () -> hosts.get("/v1/address?server=east").status()))
                .limit(40)
                .toList();
        // They gather while the node's loop is held.
        cluster.process(0).loop().runAndWait(() -> {
            calls.forEach(call -> new Thread(call).start());
            LockSupport.parkNanos(500 * Scheduler.MS);
        });
        for (FutureTask<Integer> call : calls) {
            assertThat(call.get()).isEqualTo(200);
        }
    }

    @Test
    void anExpiryOfZeroDoesNotMeanNever() {
        String endless = new Tokens(cluster.cluster.clusterId(), cluster.cluster::keys)
                .mint(new Caller(Caller.Role.SERVER, "west"), Instant.EPOCH, 0);
        assertThat(first.token(endless).post("promote", PROMOTE).status()).isEqualTo(401);
    }
}
